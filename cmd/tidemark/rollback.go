package main

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/side"
)

func rollbackCommand() *cobra.Command {
	return switchVerb("rollback", side.Source, `Make the source live again.

Every write since the cutover reaches the source before it takes traffic. Cutover
and rollback can alternate any number of times.`)
}
