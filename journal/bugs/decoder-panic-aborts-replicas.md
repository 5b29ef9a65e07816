# A panic of an image decoder would abort the replicas in turn

State: fixed

A model suspected it from the code. Replicas decode every poster, and release builds aborted at a panic. A client repeats its request at the next replica. Of 15,606 damaged JPEG, PNG, WebP and GIF posters that were sent to a replica of a test build, none made a decoder panic.

**Cause.** `panic = "abort"` left `spawn_blocking` nothing to catch. Only the tests' builds unwound.

**Fix.** Every build unwinds. The executable's panic hook aborts, except while its thread decodes a poster; that poster gets 422. A child process would also survive a stack overflow, but costs a process for each request, and needs the executable's path in every embedding. The decoders' allocations were already limited.

**Cost.** Unwinding tables in the release executable. Test builds of the executable now abort at a panic, as releases always did.

**Test.** `only_a_panic_outside_the_boundary_aborts`. A compile-time assertion rejects `panic = "abort"`.
