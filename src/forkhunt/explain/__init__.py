"""The only package that words a cause: summaries, text and HTML."""
