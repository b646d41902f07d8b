"""Simpler forms of the requests in a scenario, for the minimizer."""

from collections.abc import Iterator

from msgspec import structs

from forkhunt.model.requests import Request, get_request
from forkhunt.model.scenario import Scenario, replace_rule


def _simplify_request(request: Request) -> Iterator[Request]:
    if len(request.variables) > 1:
        yield structs.replace(request, variables={})
    for name in request.variables:
        variables = {key: value for key, value in request.variables.items() if key != name}
        yield structs.replace(request, variables=variables)
    if request.delay_ms:
        yield structs.replace(request, delay_ms=0)


def simplify_requests(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants in which one request has more default values, or no delay."""
    for index, rule in enumerate(scenario.rules):
        for variant in _simplify_request(request) if (request := get_request(rule)) else ():
            yield replace_rule(scenario, index, structs.replace(rule, transaction=variant))
