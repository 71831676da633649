package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func recopyCommand() *cobra.Command {
	request := api.RecopyRequest{Highest: map[string]int64{}, Fields: map[string]string{}}
	command := verb("recopy [TABLE...]", `Bring tables over again from the live side.

This is the way on from a halt. With no table, it brings over all of them. It refuses
if the live side has lost data, until that loss is accepted by name. Rows that are
known to differ are first kept, for tidemark kept to print.`, func(ctx context.Context, s cli.Session) error {
		return cli.Command(ctx, s, api.Recopy, request, "The copy has started again. Follow it with: tidemark status --watch")
	})
	command.Flags().BoolVar(&request.ReuseFields, "reuse-fields", false, "give a column that was dropped by mistake its values back, give _id to another column, or take a restored target's fields as they have been mended")
	command.Flags().BoolVar(&request.AsStored, "as-stored", false, "take a live target's values as they are stored, whatever a change of type made of them on the source")
	command.Flags().BoolVar(&request.Unshard, "unshard", false, "put each of the tables on one shard, if a new unique index can hold in no other way")
	command.Flags().StringArrayVar(&request.AcceptLoss, "accept-loss", nil, "overwrite what may be the only copy of a table, or of the live side, that has this `name`; may be repeated")
	command.Flags().StringArrayVar(&request.Excluded.Keep, "keep-excluded", nil, "if the live target has lost log, leave this `table`'s excluded columns as they are; may be repeated")
	command.Flags().StringArrayVar(&request.Excluded.Reset, "reset-excluded", nil, "if the live target has lost log, reset this `table`'s excluded columns where rows may be new; may be repeated")
	command.Flags().Func("highest", "if the live target has lost log, the last number that the application has given out of a sequence, as `sequence=number`; may be repeated",
		assigning(request.Highest, "pay_id_seq=9000", func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) }))
	command.Flags().Func("field", "give a fresh field to a column whose own has been another column's, as `table.column=field`; may be repeated",
		assigning(request.Fields, "pay.memo=memo2", func(text string) (string, error) { return text, nil }))
	command.Args = cobra.ArbitraryArgs
	command.PreRun = func(_ *cobra.Command, tables []string) { request.Tables = tables }
	return command
}

// assigning reads a flag of the form NAME=VALUE. A name may have any character.
func assigning[T any](into map[string]T, example string, parse func(string) (T, error)) func(string) error {
	return func(given string) error {
		at := strings.LastIndex(given, "=")
		name := given[:max(at, 0)]
		value, err := parse(given[at+1:])
		if _, repeated := into[name]; name == "" || err != nil || repeated {
			return fmt.Errorf("give each name once, with its value, as in %s", example)
		}
		into[name] = value
		return nil
	}
}
