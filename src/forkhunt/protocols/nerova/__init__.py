"""The Nerova stand-in protocol (spec/protocol.md)."""
