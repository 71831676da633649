package main

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func modelsCommand() *cobra.Command {
	var language string
	command := fileVerb("models -f FILE --as LANGUAGE", `Print the documents' types, and the models that the clients take.

Needs no cluster, and changes nothing. It reads the tables from PostgreSQL, so
run it again after a change to them.`, func(cmd *cobra.Command, path string) error {
		printer := models.Printers[language]
		if printer == nil {
			return usagef("--as takes typescript, python or json-schema, not %q", language)
		} else if output(cmd).JSON && language != "json-schema" {
			return usagef("--json goes only with --as json-schema")
		}
		return withPlanner(cmd, func(p cli.Planner) error { return p.Models(cmd.Context(), path, printer) })
	})
	command.Flags().StringVar(&language, "as", "", "the `language`: typescript, python or json-schema")
	return require(command, "as")
}
