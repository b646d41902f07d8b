"""The Raft plug-in, for the adapters in clients/raft/ (docs/raft.md)."""
