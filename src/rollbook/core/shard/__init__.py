"""One shard's state machine: its book, the rules that change it, and the questions that read it."""
