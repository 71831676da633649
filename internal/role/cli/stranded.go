package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

// refusedWrite is the last write of a key whose row the source refused.
type refusedWrite struct {
	api.KeptRow
	Op string `json:"op"`
}

// strandedListing is what has been printed of the transactions that a rollback has left on the target.
type strandedListing struct {
	name, incomplete              string
	transactions, writes, applied int64
}

// Stranded prints the writes that rollbacks have left behind: first the rows that the source has refused, and then the
// transactions that were left on the target. With apply, it makes those that it can, and fails if any are left.
func (s Session) Stranded(ctx context.Context, apply bool) error {
	out := bufio.NewWriter(s.Out)
	items := &jsonItems{out: out}
	visit := func(row api.KeptRow) error { return writeKept(out, row) }
	if s.JSON {
		visit = func(row api.KeptRow) error {
			write := refusedWrite{row, "put"}
			if row.Detail == api.Deleted {
				write.Op, write.Detail = "delete", ""
			}
			return items.write(map[string]any{"writes": []refusedWrite{write}})
		}
		fmt.Fprint(out, `{"transactions":[`)
	}
	keys := map[rowName]bool{}
	refused, _, torn, err := s.eachKept(ctx, api.KeptRequest{Stranded: true}, func(row api.KeptRow) error {
		keys[rowName{row.Table, string(row.Key)}] = true
		return visit(row)
	})
	l, failure := s.listStranded(ctx, items, apply && err == nil)
	if err = cmp.Or(err, failure); err == nil && refused > 0 {
		err = s.writeTorn(out, torn, keys)
	}
	switch {
	case s.JSON:
		err = endObject(out, err)
	case err == nil && l.transactions == 0:
		fmt.Fprintf(out, "%s.\n", human.Plural(refused, "stranded write"))
	case err == nil:
		fmt.Fprintf(out, "%s in %s, of which %s applied.\n", human.Plural(refused+l.writes, "stranded write"), human.Plural(refused+l.transactions, "transaction"), human.Count(l.applied))
	}
	if err == nil && apply && l.applied < l.transactions {
		err = ErrShown
	}
	return cmp.Or(out.Flush(), err)
}

// listStranded prints the transactions, holding one page at a time. As JSON it ends the array that they are items of.
func (s Session) listStranded(ctx context.Context, items *jsonItems, apply bool) (l strandedListing, err error) {
	page := api.StrandedPage{Pages: 1}
	for number := 0; number < page.Pages && err == nil; number++ {
		page, err = api.Stranded.Do(ctx, s.Control, api.StrandedRequest{List: l.name, Page: number, Apply: apply})
		l.name, l.incomplete = page.List, page.Incomplete
		for _, txn := range page.Transactions {
			if l.transactions, l.writes = l.transactions+1, l.writes+int64(len(txn.Writes)); txn.Applied {
				l.applied++
			}
			if s.JSON {
				err = cmp.Or(err, items.write(txn))
			} else {
				err = cmp.Or(err, writeStranded(items.out, fmt.Sprint("transaction ", l.transactions), txn))
			}
		}
	}
	if s.JSON {
		fmt.Fprint(items.out, "]")
	}
	if why, _ := json.Marshal(l.incomplete); l.incomplete != "" && s.JSON { // A string cannot fail.
		fmt.Fprintf(items.out, `,"incomplete":%s`, why)
	} else if l.incomplete != "" {
		fmt.Fprintf(items.out, "The list of stranded writes is incomplete: %s.\n", printable(l.incomplete))
	}
	return l, err
}

type rowName struct{ table, key string }

// writeTorn prints the transactions of the refused rows, and how many of those rows have none. It takes the others out of their set.
func (s Session) writeTorn(out *bufio.Writer, torn []api.StrandedTxn, refused map[rowName]bool) (err error) {
	items := &jsonItems{out: out}
	if s.JSON {
		fmt.Fprint(out, `,"torn":[`)
	}
	for _, txn := range torn {
		for _, w := range txn.Writes {
			if w.State == api.Refused {
				delete(refused, rowName{w.Table, string(w.Key)})
			}
		}
		if s.JSON {
			err = cmp.Or(err, items.write(txn))
		} else {
			err = cmp.Or(err, writeStranded(out, "torn transaction", txn))
		}
	}
	if s.JSON {
		fmt.Fprintf(out, `],"untraced":%d`, len(refused))
	} else if len(refused) > 0 {
		fmt.Fprintf(out, "The transactions of %s were not found. The source has their other writes.\n", human.Plural(len(refused), "refused row"))
	}
	return err
}

func writeStranded(out io.Writer, title string, txn api.StrandedTxn) error {
	lines := []string{title + ", at " + txn.Time.Format(time.RFC3339)}
	if txn.Applied {
		lines[0] += ": applied"
	} else if txn.NotApplied != "" {
		lines[0] += ": not applied, since " + txn.NotApplied
	}
	for _, w := range txn.Writes {
		lines = append(lines, "  "+strings.TrimSpace(fmt.Sprintf("%-9s  %s  %s  %s  %s  %s", w.State, w.Table, w.Key, w.Op, w.Values, w.Detail)))
	}
	_, err := fmt.Fprintln(out, printable(strings.Join(lines, "\n")))
	return err
}

// leftBehindText says what a rollback without the target has given up, or would.
func leftBehindText(left *api.LeftBehind, dryRun bool) (lines []string) {
	if left == nil {
		return nil
	}
	are := map[bool]string{false: "are", true: "would be"}[dryRun]
	span := plan.WritesFrom(left.From)
	if !left.From.IsZero() {
		span += ", which is " + human.Duration(max(time.Since(left.From), 0).Seconds()) + " ago"
	}
	lines = append(lines, fmt.Sprintf("These %s stranded: %s. `tidemark stranded` lists them once the target is back.", are, span),
		"Until then the target is not closed. Keep the application away from it.")
	if left.SkipNumbers > 0 {
		lines = append(lines, fmt.Sprintf("Up to %s of each sequence %s skipped, which those writes may have used.", human.Plural(left.SkipNumbers, "number"), are))
	}
	if len(left.Unconfirmed) > 0 {
		lines = append(lines, "Warning: these gateways have not confirmed the rollback; stop any that can reach the target and not the source: "+strings.Join(left.Unconfirmed, ", "))
	}
	return lines
}
