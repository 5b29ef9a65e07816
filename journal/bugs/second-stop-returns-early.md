# A second `stop()` returned before the data directory was released

State: fixed

A lead from reading the bindings. The second of two concurrent calls found the phone taken, and returned at once. A start directly afterwards could then fail with `Storage`.
Cancelling the first call had the same effect, because it dropped the wait.

**Fix.** The first call starts the stop as a task of the library, and every call waits for its result.

**Test.** `test_every_stop_waits_until_the_directory_is_released`, in the Python bindings' tests.
