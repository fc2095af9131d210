#!/bin/sh
# Opens Larkspur in the browser.
exec "$(dirname "$0")/larkspur" ui
