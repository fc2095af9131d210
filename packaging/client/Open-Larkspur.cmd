@rem Opens Larkspur in the browser.
@"%~dp0larkspur.exe" ui || pause
