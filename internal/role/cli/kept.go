package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
)

// Kept prints the kept rows. With discard, it then removes those that it has printed.
func (s Session) Kept(ctx context.Context, discard bool) error {
	out := bufio.NewWriter(s.Out)
	visit := func(row api.KeptRow) error { return writeKept(out, row) }
	if s.JSON {
		items := jsonItems{out: out}
		visit = func(row api.KeptRow) error { return items.write(row) }
		fmt.Fprint(out, `{"kept":[`)
	}
	count, last, _, err := s.eachKept(ctx, api.KeptRequest{}, visit)
	if s.JSON {
		fmt.Fprint(out, "]")
	}
	if err = cmp.Or(err, out.Flush()); err == nil && discard && count > 0 {
		_, err = api.DiscardKept.Do(ctx, s.Control, last)
	}
	switch {
	case s.JSON:
		err = endObject(out, err)
	case err == nil && discard:
		fmt.Fprintf(out, "Discarded %s.\n", human.Plural(count, "kept row"))
	case err == nil:
		fmt.Fprintf(out, "%s.\n", human.Plural(count, "kept row"))
	}
	return cmp.Or(out.Flush(), err)
}

func writeKept(out io.Writer, row api.KeptRow) error {
	line := fmt.Sprintf("%s  %s  on the %s until %s  %s  %s%s", row.Table, row.Key, row.Side, row.Time.Format(time.RFC3339), row.Values, row.Label(), row.Detail)
	_, err := fmt.Fprintln(out, printable(strings.TrimSpace(line)))
	return err
}

func (s Session) eachKept(ctx context.Context, request api.KeptRequest, visit func(api.KeptRow) error) (count int64, last string, torn []api.StrandedTxn, err error) {
	for {
		page, err := api.KeptRows.Do(ctx, s.Control, request)
		if err != nil || len(page.Rows) == 0 {
			return count, last, torn, err
		}
		for _, row := range page.Rows {
			if err := visit(row); err != nil {
				return count, last, torn, err
			} else if row.Part <= 1 {
				count++
			}
		}
		last, request.After, torn = page.Last, page.Last, append(torn, page.Torn...)
	}
}
