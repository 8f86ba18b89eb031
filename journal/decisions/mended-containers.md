---
topic: Moving and keeping bytes
summary: "How `publish` saves a lost value again inside a container."
---

# Mended containers

`publish` frees a name's old object, so the new one must be readable, through its containers too ([bug 3005](../bugs/3005-a-container-with-a-lost-value.md)).
Requiring every value in the nest is enough to be safe. But a publisher that can still read a lost value saves it again if it is outside a container, and should inside one.

A container's bytes name its listed values only by their places. Their ids are in the graph that travels with it. So the publisher saves the value under a new id,
and writes that in the graph that it publishes. The container is then *mended*, and the graph says how many times.

| option | verdict |
| --- | --- |
| Put the container again | Not built. It would move all its bytes and change its id, and so those of all the containers around it. |
| Change the publisher's own nest | Not built. Another thread may have packed the old handle, and be about to send it. |
| Change only the published graph | Not enough, by reading. A reader that holds the container already would keep its old contents, and get `ValueLost` from a name that is whole. |
| That, and a reader takes the contents that were mended more times | Chosen. It holds the old ones too, until it drops the container. |

## Costs

- A container with a value that nobody can read can't be published, even under a new name. Publish its sound handles.
- A graph has one more kind of item, which only mended containers use. Saves are unchanged.
- If a value is lost twice, and mended each time from the same original, the counts are equal. A reader that holds the first mending keeps it, and gets `ValueLost` until it drops that container and looks the name up again.
