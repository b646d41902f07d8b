"""Checks the `suspend` rules of a scenario file against the executables of the builds."""

from forkhunt.model.documents import FieldError
from forkhunt.model.scenario import Crash, Scenario, Suspend
from forkhunt.simulator.simulator import Simulator


def validate_suspensions(simulator: Simulator, scenario: Scenario) -> None:
    """Raise `FieldError` for a system call or function that none of the scenario's builds has."""
    rules = {index: rule for index, rule in enumerate(scenario.rules) if isinstance(rule, Suspend)}
    if not rules:
        return
    # WebAssembly scenarios do not pay for these imports.
    from forkhunt.runtimes.native.call_names import CALL_NUMBERS
    from forkhunt.runtimes.native.runtime import NativeRuntime

    names = {*scenario.clients, *(rule.client for rule in scenario.rules if isinstance(rule, Crash))}
    runtimes = (runtime for name, runtime in simulator.runtimes.items() if name in names)
    tables = [runtime.image.function_table for runtime in runtimes if isinstance(runtime, NativeRuntime)]
    for index, rule in rules.items():
        if rule.call is not None and rule.call not in CALL_NUMBERS:
            raise FieldError(
                ("rules", index, "call"), f"{rule.call!r} is not a system call of Linux on x86-64"
            )
        if (
            rule.function is not None
            and tables
            and not any(table.find_functions(rule.function) for table in tables)
        ):
            raise FieldError(("rules", index, "function"), tables[0].describe_missing_name(rule.function))
