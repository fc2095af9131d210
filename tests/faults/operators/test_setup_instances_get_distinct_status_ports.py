"""Regression: after an instance with its own --listen port, the next instance gets the same status
port, and cannot start. In the control the first instance has the default port.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.service_host import create_service_host


def test_setup_instances_get_distinct_status_ports(directory):
    with create_service_host(directory) as run_setup:
        options = () if IS_CONTROL else ("--listen", "0.0.0.0:7500")
        run_setup("--instance", "b", "--data-dir", directory / "b", *options)
        status, errors = run_setup("--instance", "c", "--data-dir", directory / "c")
        assert_no_bug(errors, f"setup exits with {status}; errors of the service: {errors}")
