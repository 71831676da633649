# The brake held the search for silent damage past its promise

**Found by** the developers (models), who had written it down as a known issue.

**How it showed.** On a busy database the brake could hold the repeated sweep to 1 MiB/s, so 500 MB took over 10 minutes.

**Cause.** That sweep was braked like a copy. Its pace also left out the audit's pages, and the size of values once they are decompressed.

**Fix.** Taken from [the work that was set aside](the-scrub-of-a-busy-database.md), without its ceiling of 32 MiB/s, which was too low for 5 GB. The brake leaves the sweep what a pass in 4 minutes needs.
If that is over 256 MiB/s for each worker, the period cannot be kept anyway, and the brake holds as before. The operator's cap always does.

**Test.** `TestBrakeLetsAFewGigabytesBeSweptInTenMinutes` modelled the brake alone, which keeps its floor. It now asks the governor, and demands two passes with their audits where it demanded one without.

**Cost.** A busy database is read twice every 4 minutes, whatever `max_slowdown` says.

**One run.** A table of 5.5 GB, MongoDB, Tidemark and eight pgbench clients that read without pause shared three cores, for the first half with a fault drill too. Three rows were damaged, at its ends and in its middle, and all were reported within 355 s.
The sweep read 2 to 20 MB/s beside the drill, and its planned 48 MB/s after it. The clients' p99 was 5.1 ms over the whole run, and 3.0 ms in 20 s with the migration paused.
