"""Runs scenarios side by side, each in its own network and PID namespaces, so that no packet or process leaves the run."""

import argparse
import os
import subprocess
import sys
import traceback
from pathlib import Path

from fault_check.history import HISTORY_FILE, History
from fault_check.recorder.network import Programs
from fault_check.recorder.run import Run
from fault_check.recorder.scenarios import SCENARIOS

SCENARIO_TIMEOUT_S = 1800


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m fault_check.recorder", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="is created, with a directory for each scenario")
    parser.add_argument("--selkie", type=Path, required=True, help="the program")
    parser.add_argument("--raw-member", type=Path, required=True, help="the example raw_member of selkie-cli")
    parser.add_argument(
        "--former-selkie", type=Path, help="the program of release 0.3.0, without which `upgrade` is skipped"
    )
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="can be repeated; the default is all")
    parser.add_argument(
        "--seed", type=int, default=1, help="determines the faults and the load, but not the programs' timing"
    )
    parser.add_argument("--in-namespace", choices=SCENARIOS, help=argparse.SUPPRESS)
    return parser.parse_args()


def record_scenario(name: str, arguments: argparse.Namespace) -> None:
    directory = arguments.output_directory.resolve() / name
    directory.mkdir()
    history = History(directory / HISTORY_FILE)
    history.record_event("run_start", scenario=name, seed=arguments.seed)
    former_selkie = arguments.former_selkie and arguments.former_selkie.resolve()
    programs = Programs(arguments.selkie.resolve(), arguments.raw_member.resolve(), former_selkie)
    layout, run_scenario = SCENARIOS[name]
    try:
        run = Run(programs, directory, layout, arguments.seed)
        run_scenario(run)
        run.finish_run()
    except Exception:
        history.record_event("recorder_error", detail=traceback.format_exc())
    # The kernel ends the namespace's other processes with this one.
    os._exit(0)


def main() -> None:
    arguments = parse_arguments()
    if arguments.in_namespace:
        record_scenario(arguments.in_namespace, arguments)
    if arguments.output_directory.exists():
        sys.exit(f"output_directory {arguments.output_directory} already exists")
    names = arguments.scenario or list(SCENARIOS)
    if "upgrade" in names and arguments.former_selkie is None:
        print("The scenario `upgrade` is skipped, because --former-selkie is missing.", file=sys.stderr)
        names.remove("upgrade")
    arguments.output_directory.mkdir(parents=True)
    command = ["timeout", "--foreground", "--signal=KILL", str(SCENARIO_TIMEOUT_S)]
    command += ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
    command += [sys.executable, "-m", "fault_check.recorder", *sys.argv[1:], "--in-namespace"]
    processes = [subprocess.Popen([*command, name]) for name in names]
    for process in processes:
        process.wait()


if __name__ == "__main__":
    main()
