"""Checks of the procedures, and of the run itself."""

from fault_check.checker.record import Record
from fault_check.checker.verdict import Verdict


def check_steps(record: Record, verdict: Verdict) -> None:
    for event in record.events["step"]:
        verdict.add_case(
            event["status"] == 0, f"`{event['command']}` at {record.format_time(event['time'])}: {event['error']}"
        )


def check_self_healing(record: Record, verdict: Verdict) -> None:
    for event in record.events["relay_status"]:
        description = (
            f"the `{event['field']}` of {event['relay']} was not {event['value']} within {event['timeout_s']} s"
        )
        verdict.add_case(event["is_reached"], description)


def check_revoked_keys(record: Record, verdict: Verdict) -> None:
    for event in record.events["revoked_key_use"]:
        verdict.add_case(event["status"] != 0, "the former root key has changed the roster")


def check_credentials(record: Record, verdict: Verdict) -> None:
    for event in record.events["credential_reuse"]:
        verdict.add_case(event["result"] != "ok", "an invitation code has registered two members")


def check_final_health(record: Record, verdict: Verdict) -> None:
    for event in record.events["network_check"]:
        verdict.add_case(event["status"] == 0, event["output"])


def check_errors(record: Record, verdict: Verdict) -> None:
    errors = [f"{event['process']} has exited with {event['status']}" for event in record.events["crash"]]
    errors += [f"{event['process']} has panicked" for event in record.events["panic"]]
    errors += [event["error"] for event in record.events["push_error"]]
    errors += [
        f"{event['device']} at {record.format_time(event['time'])}: {event['task']}: {event['error']}"
        for event in record.events["app_error"]
    ]
    verdict.add_case(not errors, "; ".join(errors))


def check_recorder(record: Record, verdict: Verdict) -> None:
    errors = [event["detail"] for event in record.events["recorder_error"]]
    verdict.add_case(record.events["run_end"] and not errors, "\n".join(errors) or "the run has not ended")
