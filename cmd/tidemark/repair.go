package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func repairCommand() *cobra.Command {
	var request api.RepairRequest
	command := verb("repair", `Copy every mismatched key again from the live side.

It is safe under live writes. What it deletes or overwrites is first kept, for
tidemark kept to print. It refuses if the scrub finds that the live side is the
damaged one, or cannot read it. Exits 1 if any key still differs.`,
		func(ctx context.Context, s cli.Session) error { return s.Repair(ctx, request) })
	command.Flags().BoolVar(&request.AcceptDamage, "accept-damage", false, "copy from the live side even where it is damaged or cannot be checked, or over a row that cannot be kept, and end its refusal of lost keys, also after finish or abort")
	return command
}
