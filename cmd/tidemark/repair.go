package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
)

func repairCommand() *cobra.Command {
	return verb("repair", `Copy every mismatched key again from the live side.

It is safe under live writes. Exits 1 if any key still differs.`,
		func(ctx context.Context, s cli.Session) error { return s.Repair(ctx) })
}
