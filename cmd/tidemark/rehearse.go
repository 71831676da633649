package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/core/rehearse"
	"github.com/tidemark/tidemark/internal/role/cli"
)

const (
	// mostSampleMiB bounds the keys that a rehearsal holds in memory.
	mostSampleMiB = 4096
	// mostRehearsalSlots is what one worker has.
	mostRehearsalSlots = 8
)

func rehearseCommand() *cobra.Command {
	var into string
	var review, remove bool
	var sample int64
	command := fileVerb("rehearse -f FILE --into DATABASE", `Copy a sample into a scratch database, for the application's tests.

The database lies beside the target, and has its indexes and validators. The
copy's speed gives an estimate of the migration's time and size. Needs no
cluster, and only reads the source. After the tests, run it with --review, and
before the start with --remove.`, func(cmd *cobra.Command, path string) error {
		if sample < 1 || sample > mostSampleMiB {
			return usagef("--sample-mib takes 1 to %d, not %d", mostSampleMiB, sample)
		}
		return withPlanner(cmd, func(p cli.Planner) error {
			r := cli.Rehearsal{Planner: p, Path: path, Database: into, OpenScratch: connector.OpenScratch}
			switch {
			case review:
				return r.Review(cmd.Context())
			case remove:
				return r.Remove(cmd.Context())
			}
			return r.Fill(cmd.Context(), rehearse.Options{SampleBytes: sample << 20, Slots: min(2*runtime.NumCPU(), mostRehearsalSlots)})
		})
	})
	flags := command.Flags()
	flags.StringVar(&into, "into", "", "the scratch `database`, which must not exist yet")
	flags.Int64Var(&sample, "sample-mib", 256, "about how many `MiB` of rows to copy")
	flags.BoolVar(&review, "review", false, "list what the tests have written that would not come back, and the queries that scanned a collection")
	flags.BoolVar(&remove, "remove", false, "drop the scratch database")
	command.MarkFlagsMutuallyExclusive("sample-mib", "review", "remove")
	return require(command, "into")
}
