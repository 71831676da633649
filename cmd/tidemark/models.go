package main

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func modelsCommand() *cobra.Command {
	var language string
	command := fileVerb("models -f FILE --as LANGUAGE", `Print the documents' types, and the models that the clients take.

Changes nothing. Run it again after a change to the tables. Before the start it
needs no cluster. From then on, and after the finish too, it needs --control,
since only the cluster knows each column's field. It always reads the defaults
from PostgreSQL.`, func(cmd *cobra.Command, path string) error {
		printer := models.Printers[language]
		if printer == nil {
			return usagef("--as takes typescript, python or json-schema, not %q", language)
		} else if output(cmd).JSON && language != "json-schema" {
			return usagef("--json goes only with --as json-schema")
		}
		var mapped api.Mapped
		if len(controlAddresses(cmd)) > 0 {
			if err := withSession(cmd, func(s cli.Session) (err error) {
				mapped, err = api.GetMapped.Do(cmd.Context(), s.Control, api.Nothing{})
				return err
			}); err != nil {
				return err
			}
		}
		return withPlanner(cmd, func(p cli.Planner) error { return p.Models(cmd.Context(), path, mapped, printer) })
	})
	command.Flags().StringVar(&language, "as", "", "the `language`: typescript, python or json-schema")
	return require(command, "as")
}
