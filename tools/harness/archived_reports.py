"""Compares a report with the one that an earlier release has printed."""

from typing import Any

# Any other additional value, such as a verdict or an error, would change the meaning of a report.
LATER_KEYS = {"project_id"}


def omit_later_keys(report: Any, archived: Any) -> Any:
    """Returns `report` without its additional keys that are null or in LATER_KEYS."""
    if isinstance(report, dict) and isinstance(archived, dict):
        return {
            key: omit_later_keys(value, archived.get(key))
            for key, value in report.items()
            if key in archived or (value is not None and key not in LATER_KEYS)
        }
    if isinstance(report, list) and isinstance(archived, list) and len(report) == len(archived):
        return list(map(omit_later_keys, report, archived))
    return report


def convert_to_dated_facts(archived: Any) -> Any:
    """Returns the report in which each stored SAFE TO ERASE has become the fact of its date."""
    if isinstance(archived, list):
        return list(map(convert_to_dated_facts, archived))
    if not isinstance(archived, dict):
        return archived
    report = {key: convert_to_dated_facts(value) for key, value in archived.items()}
    if report.get("result") in ("safe_to_erase", "writer_reports_safe_to_erase"):
        report["result"] = report["result"].replace("safe_to_erase", "verified")
    if report.get("safe_to_erase"):
        report |= {"safe_to_erase": False, "verified_unix_time_s": report["end_unix_time_s"]}
    return report


def check_report(report: Any, archived: Any) -> None:
    expected = convert_to_dated_facts(archived)
    actual = omit_later_keys(report, expected)
    assert actual == expected, f"got {actual}, expected {expected}"
