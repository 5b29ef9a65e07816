# A phone crashed while it started a name lookup

State: fixed

Five phones died of SIGSEGV in two runs with 45,000 and 100,000 processes on busy hosts. The kernel's logs of four hosts showed the same
instruction bytes, which I read as glibc's `pthread_detach`: it marks the thread as detached, and then reads its descriptor.

**Cause.** Each lookup has its own thread, whose handle was dropped at once. If the parent is preempted between those two steps, a lookup in
/etc/hosts ends first, and the thread frees the descriptor.

**Fix.** `spawn_detached_thread` keeps the thread alive until its handle has been dropped.

**Test.** None: the race needs a preemption between two instructions. No large run has repeated it since the fix.
