package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func finishCommand() *cobra.Command {
	var request api.FinishRequest
	command := verb("finish", `End the migration for good, with the target live.

Replay to the source stops, so there is no rollback afterwards. Removes what
Tidemark made in both databases, except the fence that keeps the source closed,
the validators that checks and unique indexes need, which it names, the
gateway's locks on shards, and the documents that were kept or set aside.
Refuses over drift or a foreign write that has not been dismissed, over a halt
or a pause, and if one of its checks cannot be made.`, func(ctx context.Context, s cli.Session) error {
		report, err := api.Finish.Do(ctx, s.Control, request)
		if err != nil {
			return err
		}
		done := "Finished. The target is live, and the source stays closed."
		if report.SourceLeft {
			done = "Finished. The target is live. The source could not be cleaned up, so it still keeps its log; until the next start, the cluster does that if it comes back."
		}
		if len(report.Validated) > 0 {
			done += fmt.Sprintf("\nThe collections %q keep a validator. It keeps their checks, and stops a duplicate that a unique index would miss because it is written in another way.", report.Validated)
		}
		for _, leftover := range report.Leftovers {
			done += "\n" + leftover
		}
		if len(report.Unchecked) > 0 {
			done += "\nNot checked:\n  - " + strings.Join(report.Unchecked, "\n  - ")
		}
		return s.Done(done)
	})
	command.Flags().BoolVar(&request.AcceptUnchecked, "accept-unchecked", false, "go ahead over the checks that cannot be made, as when the source is gone, and give up whatever only the source holds")
	return command
}
