package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/role/cli"
)

func strandedCommand() *cobra.Command {
	var apply bool
	command := verb("stranded", `Print the writes that rollback --accept-loss has left behind.

After rollback --without-target, they are the target's last transactions, which are
known once it is back. Each key is unchanged, changed or unknown, by whether the source
has written it since. They block a cutover, and stay until dismiss.

A row that the source refused is the target's whole row. The other writes of its
transaction did reach the source. To get one back, correct it and write it to the
live side. They are among the kept rows, and stay until kept --discard.`,
		func(ctx context.Context, s cli.Session) error { return s.Stranded(ctx, apply) })
	command.Flags().BoolVar(&apply, "apply", false, "make on the source, in order, whole and once, each transaction whose keys are all unchanged; fails if any is left")
	return command
}
