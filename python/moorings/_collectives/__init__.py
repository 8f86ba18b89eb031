"""Teams and their collective calls: plans, global arrays and the writer of steps."""
