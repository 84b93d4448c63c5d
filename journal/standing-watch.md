# Looking ahead all the time

## Standing aside for a trickle
