"""Exception types that tell a user's mistake from a harness bug."""


class InputError(Exception):
    """A file, argument or build is invalid. Commands print the message and exit with code 2."""
