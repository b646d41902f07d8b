"""Evidence follows a build's digest, under any name and into any set of builds."""

from itertools import product

from forkhunt.triage.verification.binding import list_bindings

OLD = {"c": "c1", "go": "g1", "rust": "r1"}
IDENTITY = {name: name for name in OLD}


def list_roles(bindings):
    return {pair for binding in bindings for pair in binding.items()}


def test_rebuilt_clients_keep_their_roles_first_and_then_take_the_others():
    bindings = list_bindings(OLD, {"c": "c2", "go": "g1", "rust": "r2"})
    assert (bindings[0], len(bindings), list_roles(bindings)) == (IDENTITY, 3, set(product(OLD, OLD)))


def test_previous_release_beside_the_new_one_gets_its_old_role():
    digests = OLD | {"rust": "r2", "rust-previous": "r1"}
    bindings = list_bindings(OLD, digests)
    assert bindings[:2] == [IDENTITY | {"rust": "rust-previous"}, IDENTITY]
    assert (len(bindings), list_roles(bindings)) == (5, set(product(OLD, digests)))


def test_swapped_names_are_bound_by_digest_and_by_name():
    bindings = list_bindings(OLD, {"c": "g1", "go": "c1", "rust": "r1"})
    assert bindings == [{"c": "go", "go": "c", "rust": "rust"}, IDENTITY]


def test_renamed_and_rebuilt_clients_take_every_role_against_the_others():
    bindings = list_bindings(OLD, {"x": "1", "y": "2", "z": "3"})
    assert {pair for binding in bindings for pair in binding.items()} == {(o, n) for o in OLD for n in "xyz"}
    assert all(len(set(binding.values())) == 3 for binding in bindings)


def test_retired_client_is_replaced_and_each_role_meets_another_build():
    bindings = list_bindings(OLD, {"c": "c1", "go": "g1"})
    assert (bindings[0], len(bindings)) == ({"c": "c", "go": "go", "rust": "c"}, 6)
    alone = [
        {old: new for old, new in binding.items() if list(binding.values()).count(new) == 1}
        for binding in bindings
    ]
    assert list_roles(alone) == set(product(OLD, ["c", "go"]))
