package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/role/cli"
)

func dismissCommand() *cobra.Command {
	return verb("dismiss", `Print the foreign writes, the stranded ones and the drift, and go ahead over them.

A foreign write is one that a side took from anyone but Tidemark while it was not
live. It stays on record, with what was written, until it is dismissed, so keep
what this prints. Until then it blocks a cutover, but never a rollback. Whatever
comes later is not dismissed. Drift still blocks a switch.

The transactions that rollback --without-target has stranded are printed and dismissed
in the same way. Until then they block cutover, recopy and abort.`,
		func(ctx context.Context, s cli.Session) error { return s.Dismiss(ctx) })
}
