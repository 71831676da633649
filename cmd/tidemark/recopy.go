package main

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func recopyCommand() *cobra.Command {
	request := api.RecopyRequest{Highest: map[string]int64{}}
	command := verb("recopy [TABLE...]", `Bring tables over again from the live side.

This is the way on from a halt. With no table, it brings over all of them. It refuses
if the live side has lost data, until that loss is accepted by name. Rows that are
known to differ are first kept, for tidemark kept to print.`, func(ctx context.Context, s cli.Session) error {
		return cli.Command(ctx, s, api.Recopy, request, "The copy has started again. Follow it with: tidemark status --watch")
	})
	command.Flags().BoolVar(&request.ReuseFields, "reuse-fields", false, "let a column take the values in a field that was a dropped column's")
	command.Flags().BoolVar(&request.AsStored, "as-stored", false, "take a live target's values as they are stored, whatever a change of type made of them on the source")
	command.Flags().StringArrayVar(&request.AcceptLoss, "accept-loss", nil, "overwrite what may be the only copy of a table, or of the live side, that has this `name`; may be repeated")
	command.Flags().StringArrayVar(&request.Excluded.Keep, "keep-excluded", nil, "if the live target has lost log, leave this `table`'s excluded columns as they are; may be repeated")
	command.Flags().StringArrayVar(&request.Excluded.Reset, "reset-excluded", nil, "if the live target has lost log, reset this `table`'s excluded columns where rows may be new; may be repeated")
	command.Flags().Func("highest", "if the live target has lost log, the last number that the application has given out of a sequence, as `sequence=number`; may be repeated", func(given string) error {
		at := strings.LastIndex(given, "=")
		number, err := strconv.ParseInt(given[at+1:], 10, 64)
		if _, repeated := request.Highest[given[:max(at, 0)]]; at < 1 || err != nil || repeated {
			return errors.New("give each sequence once, with a whole number, as in pay_id_seq=9000")
		}
		request.Highest[given[:at]] = number
		return nil
	})
	command.Args = cobra.ArbitraryArgs
	command.PreRun = func(_ *cobra.Command, tables []string) { request.Tables = tables }
	return command
}
