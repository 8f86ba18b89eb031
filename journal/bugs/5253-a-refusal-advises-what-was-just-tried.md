# 5253: a refusal advises what was just tried

**Found by** a model that salvaged 50,100 names.

**How it showed.** `load` takes at most 50,000 names, and told the user to load each save by its own path. There was only one, so that was refused in the same words. The reference said that any salvage loads.

**Fix.** That advice is given only for several saves. The reference now says that so many names need `moorings run --checkpoint`. It has no test, since publishing that many takes 20 s.
