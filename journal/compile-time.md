# What a change costs to try

## The problem

Building `weir` took 139 core-minutes, and all targets about 300. An edit of `store/common/holdings.h` rebuilt 708 files. CI also built four old releases, for the tests of upgrades.

## Where the compiler's time goes

By `-ftime-report` and clang's `-ftime-trace`:

| File | CPU-s | Most of it |
|---|---|---|
| `office/office.cc` | 48 | Half was the codecs of its records. Boost.PFR 1.81 counts a struct's members by trying up to eight initializers for each byte, and `std::tuple` and `std::apply` came next |
| A test of the office | 25 | 11 s to parse the office's headers, where each `map`, `vector` and `optional` of a record is instantiated |
| A file of `sql` | 14 | DuckDB's headers, in the same way |
| A file of `store` | 6 | 2.5 s for the standard library and Abseil |

fmt, spdlog, Boost.JSON and gtest were suspects, but none is near the top. spdlog is in one file only.

## Options

| Option | Result |
|---|---|
| **Count members by a search below 64, and read through a table of slots** | `office.cc` 48 to 22 s, `replica.cc` 17.4 to 14.9. Chosen. It helps all 154 objects that have a codec, and the bytes are the same |
| Compile each record's codec in a file of its own | 24 s for `office.cc`, with the old templates. Each new record would need a declaration and a definition. Not taken |
| **Let g++ collect its garbage later** | With a limit of 4 GB, 16.1 to 13.4 s and 5.4 to 4.6 s. With 1 GB, 25.2 to 24.7. 1.5 GB was chosen, since many compilers run at once |
| **Unit tests at `-O1`** | 24.7 to 19.6 s. Chosen. `-Og` gave 17.6 and `-O0` 19.6, but the linker may pick a test's copy of an inline function for the libraries too |
| **Split `holdings.h`** | An edit of `Holdings` now rebuilds 382 files, and of `LineageBreak` 480, in place of 708 |
| A precompiled header | `snapshot.cc` 5.8 to 5.4 s, with a header of 178 MB. For `sql`, 13.9 to 6.8 with the later collection, but that header has 553 MB, takes 40 s, and must be hashed for each file. Not taken |
| clang | 15.2 s in place of 17.4. Not worth another compiler's program |
| **Tests in batches of about eight files** | Chosen for the six largest modules. A script gives each file's unnamed namespace a name, and a hash of its path picks its batch. An edit of one test now rebuilds its whole batch |
| The same for other sources | Not tried. Their unnamed namespaces serve code outside them, so the names would collide |

What is left is the office's headers: `office.h` includes nearly all of them, and 78 tests include it through `test_world.h`. Moving `World`'s functions into a file of their own is the next step.

## Old releases

Tests ran the programs of 0.1.0 to 0.4.0. The first three alone took 120 core-minutes to build. Now each program plays a test's first half once, and the test opens the folders that it left (`tests/harness/old_site.py`).
All archives together have 5 MB.

- Offices store their nodes' addresses, so each archive keeps a block of ports of its own.
- The scenes play under a clock that is set back, so the tests already meet data that is over a year old. One test failed by that, since its forecast was no longer ahead. The test of a fast clock runs its nodes at the time of the scene.
- A plant tells a copy of data of 0.2.0 by the age of its folders, which no archive keeps. Those archives have the note that the original would get. `test_nor_does_a_mirror_whose_folders_are_older_than_its_data` checks the ages on real folders.
- The test that an upgraded plant does not send its history again counted bytes, which needs megabytes of noise for each release. It still does so for 0.4.1. For the archives it reads the first file's manifest.

## Lint and the sanitizers

`tools/tidy.py` remembers a file's pass under a hash of its command and of all that it includes. Two files took 9.3 CPU-s, and 0.5 the second time.
The sanitized stage now builds only the unit tests, which are all that it runs.
