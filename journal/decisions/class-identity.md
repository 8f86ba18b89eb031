---
topic: The client's rules
summary: "One copy of a class in place of digests, and code that names its Python."
---

# One copy of a class, and code that names its Python

**The problem.** A notebook's class travels by value, and may change between two messages. We had promised that each version stays apart, and told
versions apart by a digest of the class's pickle. But equal classes need not pickle alike. The order of a set, a dtype that is shared or not, a fill value that NumPy
invents when it is asked, and an array's strides all differ between a class and its copy. Each fix added a normal form, and a test found the next.
Bugs 1026, 1531 to 1534 and 1604 were still open, each as two classes whose instances were unequal. Then Python 3.14 added one more: reading type hints leaves
a cache in the class, so two sends of one member of an enumeration arrived unequal. The list of such differences belongs to Python and NumPy, so it has no end.

**The options.**

| option | result |
| --- | --- |
| More normal forms | 800 lines already, with 21 cases expected to fail. [Bug 1023](../bugs/1023-dask-and-a-notebooks-editions.md) shows that no rule can both keep versions apart and share classes with Dask. |
| Plain cloudpickle and nothing else | Not built. A forked worker would get a second class that fails `isinstance`, and an instance that came home would rewind its class. Tests of both exist. |
| cloudpickle's identity, with those two exceptions | Chosen. 454 lines, of which half match a script's own functions and classes. All 21 cases pass, and so does the enumeration on 3.14. |

A dump of a small dataclass's instance fell from 2.9 ms to 0.7 ms, and of one whose class uses an 8 MB array from 12 ms to 0.3 ms, since nothing hashes it.
Those are the best of seven runs of 20, on a busy machine.

**What it costs.** This is a narrower contract, and not a fix: older instances follow the latest load. Bug 1023 is now simply the rule.
`test_an_older_instance_follows_the_latest_load_as_with_plain_cloudpickle` runs the same steps with and without Moorings. A class's handles are also those of the latest load.

**A wrong guess.** The first trial kept a set of the classes that Moorings had made, and filled in any of those. But a program may give such a copy its own name
in its main module, and then a different class of that name would have been written over it. A load now fills a class in only if cloudpickle tracks it under the definition's own id,
and first met it in a load. That needs no set. `test_a_class_is_not_filled_in_by_another_of_its_name` has the case.

## Another Python

A lambda from 3.14 crashed a reader on 3.11, and the other way round: `CodeType` takes any bytecode. The version could go on every pickle that cloudpickle writes. But
that would refuse a body that only mentions a class which the receiver has too. So it goes on each code object, which is checked before it is built, and on each class
that is copied, since an enumeration's private attributes differ between versions too. A function that goes by name is matched by its bytecode, so it names its Python as well,
or its error would blame its code.

The tests need two real interpreters, since a forged version would not show the crash. `scripts/install-other-python` takes the second from `PATH` or conda-forge, in 43 s.
With the old package, the refusal's test fails in both directions, and the enumeration's fails on 3.14 only.

## The corners

These are too fine for the manual.

- A function's copy of its global variables includes any handles in them. A function or class that uses a worker, a lock or a file goes by name, and uses the receiver's
  globals. A receiver that lacks it raises, and so does one whose class has other fields, or whose function differs in its code
  or in the functions, numbers, texts or handles that it uses.
- A class takes such a copy too, and of its attributes. Handles in a class are those of the latest load, and last until Python's garbage collector frees it.
- If the receiver's own main module has a class of the same name, that is used, as with plain pickle. So an instance
  that comes back is of your class. But a process that you forked keeps the class that it inherited, even if you define it again.
- That holds only while the sender's name for the class still means it. An instance that is older than the latest definition, or of
  another class that shares the name, arrives with its own class. So does one whose parts the receiver's class would misread: a named tuple or a dataclass
  with slots whose fields differ, or an enumeration whose members differ in their names or contents. Receiving never changes a class that you defined or imported.
