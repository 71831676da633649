package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/signature"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func verifyCommand() *cobra.Command {
	var request api.VerifyRequest
	var report cli.ReportFile
	var key string
	command := verb("verify", `Print every key whose two copies differ.

Waits until the proof covers every commit made before the command, and exits 1 if
there is drift, or an orphan that blocks a rollback. With neither, it exits 3
while a foreign write awaits tidemark dismiss.

--report writes a record to keep: the positions on both sides, each
table's counts, what was read and when, every mismatch, and what the proof cannot
see. --json prints the same. If the migration is halted or paused, it lists the keys
on record, writes no report, and exits 1.`, func(ctx context.Context, s cli.Session) (err error) {
		if key != "" && report.Path == "" {
			return usagef("--sign needs --report")
		} else if key != "" {
			if report.Signer, err = signature.LoadSigner(key); err != nil {
				return fmt.Errorf("--sign: %w", err)
			}
		}
		return s.Verify(ctx, request, report)
	})
	command.Flags().BoolVar(&request.Full, "full", false, "first read all of both sides again")
	command.Flags().StringVar(&report.Path, "report", "", "also write the proof to this `file`, as JSON")
	command.Flags().BoolVar(&request.Totals, "totals", false, "also count each table's rows on both sides, and add up the columns in the file's sums; this reads them all, unthrottled")
	command.Flags().StringVar(&key, "sign", "", "sign the report with the ECDSA or RSA key in this `file`")
	return command
}
