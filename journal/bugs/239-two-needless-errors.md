# Bug 239: a path that is not UTF-8, or `-fno-automatic`, made puts fail

**How it showed.** Every `put` raised `TypeError` in a script with such a path. With that flag, Fortran's second `moorings_put` stopped the program.

**Found by.** A tester of the clients.

**Cause.** A value's site was passed on with its surrogates. The flag makes local variables static, so an array was allocated twice.

**Fix.** The site has such bytes escaped. A module that was built with the flag stops at `moorings_connect`, and says to compile it by itself. The model's own files may keep the flag.

Making every procedure `recursive` was tried first. With that flag gfortran 12 then leaves local strings undefined, which can be worked round. But it also never passes back the length of a function's text, so
`moorings_id` and `moorings_last_error` are silently empty. A clear error is better.

**Cost.** Such a model needs one more compiler command, even if it puts only once.

**Test.** `test_a_script_whose_path_is_not_utf_8_can_put` in `tests/watching/test_commands.py`, and `test_a_program_may_have_static_locals_and_the_module_says_that_it_may_not` in `tests/languages/test_fortran.py`.

**Attacked.** A tester reran the first case. The path works, and the module that is built with the flag stops at `moorings_connect`. The tester finds that a fix: the modules are promised as Fortran 2018,
the flag turns off the standard's rule for local variables, and a model that needs it still runs.
