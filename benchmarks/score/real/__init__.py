"""The set `real`: public bugs of released daemons, each in a campaign of its own."""
