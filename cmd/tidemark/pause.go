package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func pauseCommand() *cobra.Command {
	return verb("pause", `Stop the migration's work until resume.

The application is not affected. PostgreSQL and the built-in stores keep their
logs meanwhile. A live MongoDB's oplog must be long enough to outlast the pause.`, func(ctx context.Context, s cli.Session) error {
		return cli.Command(ctx, s, api.Adjust, api.Adjustment{Paused: new(true)}, "Paused. The live side keeps its log until you resume or abort.")
	})
}
