---
topic: The exchange, and scale
summary: "Moves that begin when a put waits, and huge pages that are made in runs."
---

# Real sizes in full stores

Puts waited over a second for room, since [moves began late](../bugs/6433-a-put-waits-a-second-before-backups-move.md), and some [for a group that nobody asked for](../bugs/6431-puts-wait-for-a-group-that-nobody-asks-for.md).
Both are fixed. A node's pulls now make up to eight huge pages with one call.
