package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/role/cli"
)

func keptCommand() *cobra.Command {
	var discard bool
	command := verb("kept", `Print the rows that repair and recopy have deleted or overwritten.

Each is what the side that was not live held for a mismatched key. To get one back,
write it to the live side. They outlast the migration, until they are discarded.`,
		func(ctx context.Context, s cli.Session) error { return s.Kept(ctx, discard) })
	command.Flags().BoolVar(&discard, "discard", false, "remove them once they are printed, so keep the output")
	return command
}
