package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/role/cli"
	"github.com/tidemark/tidemark/internal/tool/bench"
)

func benchSlowdownCommand() *cobra.Command {
	var s scenario
	var options bench.SlowdownOptions
	var migrations []string
	var path string
	var logs bench.PgbenchLogs
	command := leaf("slowdown", `Measure how much a migration raises production's p99, with a 95% interval.

Each round has two stretches with no migration, and one from start to ready for each
of --migrations, in a random order. Each migration is then aborted.`+clusterHelp+`

With -f and --pgbench-logs it migrates that file on the cluster at --control, under the
traffic of a pgbench that is running. Its first script counts as the reads.`, func(cmd *cobra.Command) error {
		for _, kind := range migrations {
			options.Migrations = append(options.Migrations, bench.Stretch(kind))
		}
		if err := options.Validate(); err != nil {
			return usageError{err}
		}
		if path != "" {
			return slowdownUnderPgbench(cmd, path, &logs, options)
		}
		return s.run(cmd, cmd.ErrOrStderr(), func(ctx context.Context, c *bench.Cluster, say bench.Narrator) bench.Report {
			return bench.Slowdown(ctx, c, s.workload, options, say)
		})
	})
	flags := command.Flags()
	flags.IntVar(&options.Rounds, "rounds", 20, "rounds; four times as many halve the interval")
	flags.StringSliceVar(&migrations, "migrations", []string{string(bench.AsFiled)}, "default, off (no throttle), replay (no copy), ready (after the copy) and compared (ready, with compare_reads), as `KIND,...`")
	flags.DurationVar(&options.Rest, "rest", 4*time.Second, "the length of a stretch with no migration, or with no copy")
	flags.DurationVar(&options.Longest, "longest", 10*time.Minute, "end a migration's stretch after this long, ready or not")
	flags.DurationVar(&options.Settle, "settle", time.Second, "measure nothing for this long after each abort")
	flags.StringVarP(&path, "file", "f", "", "a migration `file` to use in place of the ledger")
	flags.StringVar(&logs.Prefix, "pgbench-logs", "", "the `prefix` that pgbench has as --log-prefix")
	command.MarkFlagsRequiredTogether("file", "pgbench-logs")
	s.addRateFlags(flags)
	s.addFlags(flags)
	s.addLocalFlags(flags)
	return command
}

func slowdownUnderPgbench(cmd *cobra.Command, path string, logs *bench.PgbenchLogs, options bench.SlowdownOptions) error {
	file, err := cli.ReadFile(path)
	if err != nil {
		return err
	}
	return withSession(cmd, func(s cli.Session) error {
		say := func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
		operator := &bench.Operator{Cluster: &bench.Cluster{Control: s.Control}, Say: say}
		return printReport(cmd, bench.SlowdownOf(cmd.Context(), operator, file, logs.Latencies, options), nil)
	})
}
