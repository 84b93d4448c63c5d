# A job's snapshots and its file

## The problem

At 4,000 rollouts with snapshots of 100 KB, on four cores of a shared VM at `443d34af`, `save` took 10 to 14 s and `restore` 8.5 s.
The job's peak memory was 1.5, 2.7 and 3.5 GB after three saves, and its agents' loop was blocked for 3 s at a time.

Each save encoded all 400 MB, parsed them to get a private copy, encoded them again for the file, and parsed that file to learn a few names. A restore parsed the file three times, and every other folder's once.
Each step but the first was a single call that kept the GIL.
