package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/spec"
)

func throttleCommand() *cobra.Command {
	var rate string
	command := verb("throttle --max-rate RATE", `Cap how fast the copy and the proof read.

They yield to production in any case. Replay is never capped.`, func(ctx context.Context, s cli.Session) error {
		bytesPerSecond, err := spec.ParseSize(strings.TrimSuffix(rate, "/s"))
		if err != nil {
			return usagef("--max-rate: %w", err)
		}
		return s.Throttle(ctx, bytesPerSecond)
	})
	command.Flags().StringVar(&rate, "max-rate", "", "bytes a second for the whole cluster, such as 200MB; 0 lifts the cap")
	return require(command, "max-rate")
}
