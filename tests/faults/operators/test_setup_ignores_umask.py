"""Regression: with umask 027, larkspur-node-setup creates an /etc/larkspur that the service cannot
read. In the control the umask is 022.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.service_host import create_service_host


def test_setup_ignores_umask(directory):
    with create_service_host(directory) as run_setup:
        umask = 0o022 if IS_CONTROL else 0o027
        status, errors = run_setup("--data-dir", directory / "disk", umask=umask)
        assert_no_bug(errors, f"setup exits with {status}; errors of the service: {errors}")
