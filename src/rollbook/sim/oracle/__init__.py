"""The promises, checked against what clients and trainers saw. Nothing here shares a rule with the core."""
