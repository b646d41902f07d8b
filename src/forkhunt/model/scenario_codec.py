"""Scenario encodings: canonical JSON for storage and hashing, and TOML for people."""

from functools import cache
from typing import Any, Final

import msgspec
from msgspec import Struct, structs

from forkhunt.model.campaign import validate_client_name
from forkhunt.model.documents import (
    convert_value,
    create_field_error,
    fold_case,
    match_case,
    validate_version,
)
from forkhunt.model.errors import InputError
from forkhunt.model.events import FILE_OPERATIONS
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    OUTPUT_TYPES,
    SCENARIO_VERSION,
    Crash,
    CrashModel,
    Forge,
    Rule,
    Scenario,
    Submit,
)
from forkhunt.model.scenario_validation import validate_scenario
from forkhunt.model.toml_writer import format_pairs

_ENCODER: Final = msgspec.json.Encoder(order="deterministic")
_DECODER: Final = msgspec.json.Decoder(Scenario)
_SCALAR_TYPES: Final = frozenset({int, str})


class _Clients(Struct):
    clients: tuple[str, ...]


def encode_scenario(scenario: Scenario) -> bytes:
    """Return the canonical encoding: equal scenarios give equal bytes."""
    # "weak" has no key, so that scenarios stored before the key existed keep their model and their hashes.
    if scenario.crash_model == "weak":
        scenario = structs.replace(scenario, crash_model=None)
    return _ENCODER.encode(_share_defaults(scenario))


def fill_crash_model(scenario: Scenario, protocol: Protocol, default: CrashModel = "ext4") -> Scenario:
    """Return `scenario` with the model `default`, if it has none and `protocol` has more than one."""
    if scenario.crash_model is None and protocol.has_file_system:
        return structs.replace(scenario, crash_model=default)
    return scenario


def decode_structure(data: bytes) -> Scenario:
    """Return the encoded scenario `data`, with only the types of its fields checked."""
    try:
        return _DECODER.decode(data)
    except msgspec.DecodeError as error:
        raise create_field_error(error) from None
    except (RecursionError, UnicodeDecodeError) as error:
        raise InputError(f"the scenario encoding is corrupt: {error}") from None


def decode_scenario(data: bytes, protocol: Protocol) -> Scenario:
    """Return the validated scenario that `encode_scenario` encoded as `data`."""
    scenario = decode_structure(data)
    validate_scenario(scenario, protocol)
    return _convert_payloads(fill_crash_model(scenario, protocol, "weak"), protocol)


def decode_clients(data: bytes) -> tuple[str, ...]:
    """Return only the `clients` of an encoded scenario, which is far faster than decoding all of it."""
    return msgspec.json.decode(data, type=_Clients).clients


def convert_scenario(document: object, protocol: Protocol) -> Scenario:
    """Return the validated scenario in a parsed file. Keys and names can have any letter case."""
    table = fold_case(convert_value(document, dict[str, Any]), Scenario)
    validate_version(table.get("version", SCENARIO_VERSION), SCENARIO_VERSION)
    scenario: Scenario = convert_value(table, Scenario)
    scenario = structs.replace(
        scenario,
        protocol=scenario.protocol.lower(),
        clients=tuple(name.lower() for name in scenario.clients),
        genesis=fold_case(scenario.genesis, protocol.genesis_type, ("genesis",)),
        rules=tuple(_fold_rule_case(rule, index, protocol) for index, rule in enumerate(scenario.rules)),
    )
    for node, name in enumerate(scenario.clients):
        validate_client_name(name, ("clients", node))
    validate_scenario(scenario, protocol)
    return _convert_payloads(fill_crash_model(scenario, protocol), protocol)


def format_scenario(scenario: Scenario) -> str:
    """Return `scenario` as TOML, with one `[[rules]]` table for each rule."""
    document = msgspec.json.decode(_ENCODER.encode(_share_defaults(scenario)))
    rules = document.pop("rules", ())
    lines = format_pairs(document)
    for rule in rules:
        lines += ["", "[[rules]]", *format_pairs(rule)]
    return "\n".join(lines) + "\n"


@cache
def _get_defaults(struct_type: type[Struct]) -> tuple[object, ...]:
    return tuple(
        field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
        for field in structs.fields(struct_type)
    )


def _share_defaults(value: Any) -> Any:
    """Replace each field that equals its default with the default itself.

    `omit_defaults` compares by identity, so it would keep an equal tuple, record or large integer.
    """
    if isinstance(value, Struct):
        pairs = zip(structs.astuple(value), _get_defaults(type(value)), strict=True)
        items = [
            default if item is default or item == default else _share_defaults(item)
            for item, default in pairs
        ]
        return type(value)(**dict(zip(value.__struct_fields__, items, strict=True)))
    is_nested = isinstance(value, tuple) and not _SCALAR_TYPES.issuperset(map(type, value))
    return tuple(map(_share_defaults, value)) if is_nested else value


def _get_payload_field(rule: Rule, protocol: Protocol) -> tuple[str, Any] | None:
    if isinstance(rule, Submit):
        return "transaction", protocol.transaction_type
    return ("forgery", protocol.forgery_type) if isinstance(rule, Forge) else None


def _fold_rule_case(rule: Rule, index: int, protocol: Protocol) -> Rule:
    match_type = match_case(rule.at.type, [*protocol.message_types, *OUTPUT_TYPES, *FILE_OPERATIONS])
    changes: dict[str, Any] = {"at": structs.replace(rule.at, type=match_type)}
    if isinstance(rule, Crash) and rule.client is not None:
        changes["client"] = rule.client.lower()
    if field := _get_payload_field(rule, protocol):
        name, payload_type = field
        changes[name] = fold_case(getattr(rule, name), payload_type, ("rules", index, name))
    return structs.replace(rule, **changes)


def _convert_payloads(scenario: Scenario, protocol: Protocol) -> Scenario:
    rules = list(scenario.rules)
    for index, rule in enumerate(rules):
        if field := _get_payload_field(rule, protocol):
            name, payload_type = field
            payload = convert_value(getattr(rule, name), payload_type, ("rules", index, name))
            rules[index] = structs.replace(rule, **{name: payload})
    genesis = scenario.genesis
    if genesis is not None:
        genesis = convert_value(genesis, protocol.genesis_type, ("genesis",))
    return structs.replace(scenario, genesis=genesis, rules=tuple(rules))
