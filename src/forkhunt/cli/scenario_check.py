"""Refuses a scenario that the plug-in cannot encode, and names the part at fault."""

from bisect import bisect_left

from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.documents import FieldError
from forkhunt.model.errors import InputError
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.rule_table import compile_rules


def validate_encoding(scenario: Scenario, protocol: Protocol) -> None:
    """Raise `FieldError` if a run of `scenario` would be refused before its first step."""
    if (message := _find_error(scenario, protocol)) is None:
        return

    def has_same_error(rule_count: int) -> bool:
        return _find_error(structs.replace(scenario, rules=scenario.rules[:rule_count]), protocol) == message

    # A plug-in's errors have no key path. The shortest prefix with this error ends at the rule at fault.
    index = bisect_left(range(len(scenario.rules)), True, key=has_same_error) - 1
    if index < 0:
        raise FieldError(("genesis",), message)
    raise FieldError(("rules", index), message.removeprefix(f"rules[{index}]: "))


def _find_error(scenario: Scenario, protocol: Protocol) -> str | None:
    try:
        if len(protocol.encode_genesis(scenario)) > abi.PAYLOAD_CAPACITY:
            return f"the encoded genesis exceeds {abi.PAYLOAD_CAPACITY} bytes"
        compile_rules(scenario, protocol)
    except FieldError:
        raise
    except InputError as error:
        return str(error)
    return None
