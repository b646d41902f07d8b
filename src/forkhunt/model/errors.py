"""Exception types that tell a user's mistake from a harness bug."""


class InputError(Exception):
    """A file, argument or build is invalid. Commands print the message and exit with code 2."""


class UnavailableError(Exception):
    """The cluster refused or did not answer, so the outcome is unknown. Commands exit with code 4."""
