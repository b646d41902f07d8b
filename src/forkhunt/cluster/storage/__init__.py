"""The storage node: append-only streams of entries, and content-addressed blobs."""
