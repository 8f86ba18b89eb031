---
topic: Languages and tools
summary: "What a save may remove, and what a load takes."
---

# A save's lineage

Bugs 3021 to 3023 each deleted a good save with no fault. All three came from one guess: that a directory holds one line of saves, and whoever saves is at its tip.
Now a save removes only what it descends from, a stale one is set aside, and a load takes each name from its newest save. Only the chosen options were built.

## Where a cluster remembers what it loaded

| option | verdict |
| --- | --- |
| In the process that loaded | `moorings load` and `moorings save` are two processes, perhaps on two hosts. |
| In the directory | A load would have to write, even to a directory that does not exist, and no note could ever be removed. |
| Under a hidden published name | That is a value, which would be counted, and can be lost. |
| A set of 64-bit marks in the table | Chosen. It outlives any host, and costs a load one more entry of the log. |

The set only grows, by up to four marks for each save that a load finds, and one for each save of a prefix.

## What a load does with several saves

Refusing would have been simpler, but each of those saves was confirmed, and the limit of 50,000 names advises a prefix at a time. So it merges.
To keep a removed name from coming back, it must know each save's prefix and ancestors. That is version 2 of [the format](../../docs/internals/save-format.md#lineage).

## What was wrong at first

A tester found six faults within half an hour, bugs 3323 to 3328. The change itself had caused three. A job loaded before it waited for a save, a job that only read became a rival,
and two branches of one run were merged. The last came from judging kinship by names alone.

Those fixes brought bugs 3376 to 3381, 3385 and 3386. Three came from taking "of the same run" to mean "later" or "of the same names", so those rules now ask for a named ancestor or a shared prefix.
Version 2 can't say which of two distant saves is later, nor what a damaged one held. That left 3384 and a part of 3327, and led to [version 3](../decisions/histories-of-saves.md), which replaces these rules.

## Costs

- A script that starts afresh each time leaves one more save each time. It says so.
- Earlier releases can't read version 2.
- Each save and load reads every manifest in the directory.
- Remarks go to standard error, the one channel that all four interfaces have. A program can't catch them.
