package main

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/signature"
)

func signatureCommand() *cobra.Command {
	var report, key string
	command := leaf("signature --report FILE --key FILE", `Check that a report is as verify --sign wrote it.

Needs no cluster. The signature is the file beside the report that ends in .sig.`, func(cmd *cobra.Command) error {
		if err := signature.Verify(report, key); err != nil {
			return err
		}
		return output(cmd).Done("The report is unchanged since the holder of this key signed it.")
	})
	command.Flags().StringVar(&report, "report", "", "the report's `file`")
	command.Flags().StringVar(&key, "key", "", "a `file` with the signer's public key or certificate")
	return require(command, "report", "key")
}
