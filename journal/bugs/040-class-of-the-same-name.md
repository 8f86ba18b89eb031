# Bug 40: `Row(lon=-30, lat=60)` arrived with `lat=-30`

**How it showed.** An instance of one named tuple came back as another of the same name, with its fields
swapped. So did a notebook's old instances once their class had been defined again.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Pickle refused the class, as its name meant another. The definition was sent in its place, and the
receiver then threw that away for whatever had the name.

**Fix.** The name goes with the definition only if it finds that very class in the sender, which is pickle's
own rule.

**Cost.** A process that lacks a class and passes an instance on can't vouch for the name. So a third process
that has a class of that name gets a second one, unless the definition began there.

**Test.** `test_an_instance_never_becomes_another_class_of_the_same_name` in `tests/notebooks/test_classes.py`, by
put, message, ticket and published name.

**Attacked.** A second reader defined `Row` again *between* the put and the fetch, and got `lat=-30`. Dataclasses with slots and enumerations were misread too. The name now goes with the
fields or members, and the receiver's class is used only if it has the same: `test_a_value_keeps_its_meaning_when_its_class_is_defined_again`. What goes by name alone, as a script's
top-level classes do, is read as plain pickle reads it.
A third reader found that members were compared by `repr`, so an enumeration with a set or an `object()` among its values arrived as a second class, and was equal to nothing. `repr` also hid differences,
as in the middle of a long array. Values are now compared by a digest of what their pickles would carry, less the order of sets and dicts: `test_an_enumeration_is_known_again_though_its_values_print_differently`
and the test after it. A member whose *contents* differ between two processes, as when it records a process's id, can't be told from one that was defined again, and arrives in a class of its own with the sender's contents.

A tester found three faults in that digest, of which the first two were new. It followed every path between objects, so a `put` with a 6 by 6 mesh among the values had not returned after 20 s. It now visits each object once.
It counted what one end had cached in a frozen dataclass, so `Grid.FINE` arrived unequal to `Grid.FINE`. Values that are equal and print alike now pass too. And it left out a named tuple's fields.
The tests are `test_an_enumeration_whose_values_all_refer_to_each_other_is_sent_in_good_time` and the two after it. A later tester found that a chain of 150 objects beside 20,000 numbers took over 30 s, since each round digested every number again. That is mended: `test_an_enumeration_with_a_long_chain_beside_many_numbers_is_sent_in_good_time`. Another read that mend and ran its test, and found nothing.
That tester also notes that a field which a dataclass hides from both `==` and `repr` is taken for a cache. A cache in a value that has no `==` of its own still counts as contents.
