package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
)

func checkCommand() *cobra.Command {
	return fileVerb("check", `List what stands in a migration's way, and estimate it.

Changes nothing. Each problem comes with its fix. ${NAME} in the file is taken
from this command's environment.`, cli.Session.Check)
}

func fileVerb(name, help string, do func(cli.Session, context.Context, string) error) *cobra.Command {
	var path string
	command := verb(name+" -f FILE", help, func(ctx context.Context, s cli.Session) error { return do(s, ctx, path) })
	command.Flags().StringVarP(&path, "file", "f", "", "the migration `file`")
	return require(command, "file")
}
