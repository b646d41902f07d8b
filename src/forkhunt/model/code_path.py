"""The code that a build runs before it fails. It tells apart bugs that fail one assertion."""

from forkhunt.model.scenario import Record


class CodePath(Record):
    """The `sites` and `functions` that failing nodes ran. A site is a bit at the index of its first switch.

    Only a minimized form has the other fields. Every failing node ran `required_functions`, and a cluster
    without rules runs none of them. `allowed_sites` has those of any node and of that cluster's functions.
    """

    sites: bytes
    functions: tuple[str, ...]
    required_functions: tuple[str, ...] = ()
    allowed_sites: bytes = b""

    def is_reached_by(self, other: "CodePath") -> bool:
        """Test whether `other` runs every function in which the bug of this path can be."""
        return set(self.required_functions) <= set(other.functions)

    def covers(self, other: "CodePath") -> bool:
        """Test whether `other` runs this path, and no further code that could have a bug of its own."""
        allowed, sites = (int.from_bytes(mask, "little") for mask in (self.allowed_sites, other.sites))
        return self.is_reached_by(other) and not sites & ~allowed
