"""Run one command of a client's recipe in the checkout, with the pinned toolchain.

Usage: check_client.py CLIENT fetch|lint|test. It runs for that client of every protocol that has the
command, after any `fetch` command.
"""

import sys

from forkhunt.builder.recipes import CLIENTS_DIRECTORY, list_protocols, load_recipe
from forkhunt.builder.toolchains import run_with_toolchain


def check_client(client_name: str, command_name: str) -> int:
    recipes = [load_recipe(protocol) for protocol in list_protocols()]
    clients = [recipe.clients[client_name] for recipe in recipes if client_name in recipe.clients]
    if not clients:
        sys.exit(f"no recipe has the client {client_name!r}")
    for client in (client for client in clients if command_name in client.commands):
        directory = CLIENTS_DIRECTORY.parent / client.directory
        script = "\n".join(client.commands.get(name, "") for name in dict.fromkeys(("fetch", command_name)))
        result = run_with_toolchain(client.toolchain, script, directory, {}, print)
        print(result.stdout, end="")
        if result.returncode != 0:
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(check_client(*sys.argv[1:]))
