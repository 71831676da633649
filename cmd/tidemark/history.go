package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/role/cli"
)

func historyCommand() *cobra.Command {
	return verb("history", `Print who did what, and when.

Every command that can change something is on record, even if it was refused, and
so is every switch and halt, also after the migration has ended. The name is that
of the user and machine that ran the command.`,
		func(ctx context.Context, s cli.Session) error { return s.History(ctx) })
}
