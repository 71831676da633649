package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
)

func verifyCommand() *cobra.Command {
	var full bool
	command := verb("verify", `Print every key whose two copies differ.

Waits until the proof covers every commit made before the command, and exits 1 if
there is drift. With --json it also gives the positions on both sides and each
table's counts, as a record to keep.`, func(ctx context.Context, s cli.Session) error { return s.Verify(ctx, full) })
	command.Flags().BoolVar(&full, "full", false, "first read all of both sides again")
	return command
}
