package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/role/cli"
)

func verifyCommand() *cobra.Command {
	var full bool
	var report string
	command := verb("verify", `Print every key whose two copies differ.

Waits until the proof covers every commit made before the command, and exits 1 if
there is drift, or an orphan that blocks a rollback. With neither, it exits 3
while a foreign write awaits tidemark dismiss.

--report writes a record to keep: the positions on both sides, each
table's counts, what was read and when, every mismatch, and what the proof cannot
see. --json prints the same. If the migration is halted or paused, it lists the keys
on record, writes no report, and exits 1.`, func(ctx context.Context, s cli.Session) error { return s.Verify(ctx, full, report) })
	command.Flags().BoolVar(&full, "full", false, "first read all of both sides again")
	command.Flags().StringVar(&report, "report", "", "also write the proof to this `file`, as JSON")
	return command
}
