# Journal

An entry tells of its own time, and [the manual](../README.md#the-manual) of today's product.

- [Design decisions](decisions/README.md) have the options that were tried, their numbers, what failed and why one was chosen.
- [Bugs](bugs/README.md) have how each was found, its cause and its fix.
