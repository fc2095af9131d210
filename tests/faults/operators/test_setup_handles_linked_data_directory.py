"""Regression: if --data-dir is a symbolic link, larkspur-node-setup leaves the data owned by root,
and the service cannot start. In the control it names the link's target.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.service_host import create_service_host


def test_setup_handles_linked_data_directory(directory):
    with create_service_host(directory) as run_setup:
        (directory / "disk").mkdir()
        (directory / "link").symlink_to(directory / "disk")
        status, errors = run_setup("--data-dir", directory / ("disk" if IS_CONTROL else "link"))
        assert_no_bug(errors, f"setup exits with {status}; errors of the service: {errors}")
