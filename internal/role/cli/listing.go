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
	"github.com/tidemark/tidemark/internal/core/side"
)

// listing is what has been printed of the mismatches and the foreign writes.
type listing struct {
	api.Dismissal
	foreignWrites, orphans int64
	// refused says that a mismatch is one that repair cannot mend.
	refused bool
}

// reach is which mismatches a list has.
type reach bool

const onRecord, alsoUnrecorded reach = false, true

// list visits every mismatch, and then every foreign write, holding one page at a time.
func (s Session) list(ctx context.Context, reach reach, mismatch func(api.Mismatch) error, between func(), foreign func(plan.ForeignWrite) error) (l listing, err error) {
	pages := func(call api.Call[api.MismatchesRequest, api.MismatchPage]) func(context.Context, api.MismatchesRequest) (api.MismatchPage, error) {
		return func(ctx context.Context, request api.MismatchesRequest) (api.MismatchPage, error) {
			return call.Do(ctx, s.Control, request)
		}
	}
	l.DriftKeys, err = api.EachMismatch(ctx, pages(api.Mismatches), func(m api.Mismatch) error {
		l.Drift, l.refused = l.Drift+m.Digest(), l.refused || m.Detail != "" && m.Detail != side.OrphanInTheWay && m.Kind != plan.Extra
		return mismatch(m)
	})
	if err == nil && reach == alsoUnrecorded {
		_, err = api.EachMismatch(ctx, pages(api.Unrecorded), mismatch)
	}
	for between(); err == nil; {
		var page api.ForeignPage
		if page, err = api.ForeignWrites.Do(ctx, s.Control, api.ForeignRequest{After: l.Through}); err != nil {
			return l, fmt.Errorf("the list of foreign writes is incomplete: %w", err)
		}
		if len(page.Writes) == 0 {
			break
		}
		for _, write := range page.Writes {
			if err = cmp.Or(err, foreign(write)); write.Counts() {
				l.foreignWrites++
			}
		}
		l.Through = page.Last
	}
	return l, err
}

// listText prints a line for each mismatch and each foreign write.
func (s Session) listText(ctx context.Context, out io.Writer, reach reach) (listing, error) {
	line := func(format string, args ...any) error {
		_, err := fmt.Fprintln(out, printable(strings.TrimSpace(fmt.Sprintf(format, args...))))
		return err
	}
	return s.list(ctx, reach, func(m api.Mismatch) error { return line("%-9s  %s  %s  %s", m.Kind, m.Table, m.Key, m.Detail) }, func() {},
		func(w plan.ForeignWrite) error {
			seen, where := w.Time.Format(time.RFC3339), "on the "+string(w.Side)
			if w.Op == plan.ForeignGap {
				return line("%-9s  the %s lost a part of its log unread, seen at %s; finish waits for: tidemark dismiss", w.Op, w.Side, seen)
			} else if w.Unfenced {
				where = fmt.Sprintf("while the %s was open, or in a history that was given up", w.Side)
			}
			return line("%-9s  %s  %s  %s %s, seen at %s  %s  %s%s", "foreign", w.Table, w.Key, w.Op, where, seen, w.Values, w.Label(), w.Detail)
		})
}

// listJSON prints the two lists as members of an object, which are whole even if they break off.
func (s Session) listJSON(ctx context.Context, out io.Writer, reach reach) (listing, error) {
	items := jsonItems{out: out}
	fmt.Fprint(out, `"mismatches":[`)
	defer fmt.Fprint(out, "]")
	return s.list(ctx, reach, func(m api.Mismatch) error { return items.write(m) }, func() {
		fmt.Fprint(out, `],"foreign_writes":[`)
		items.comma = ""
	}, func(w plan.ForeignWrite) error { return items.write(w) })
}

// Dismiss prints the drift, the foreign writes and the stranded ones, and only then dismisses them.
func (s Session) Dismiss(ctx context.Context) error {
	out, list := bufio.NewWriter(s.Out), s.listText
	if s.JSON {
		list = s.listJSON
		fmt.Fprint(out, "{")
	}
	l, err := list(ctx, out, onRecord)
	var stranded strandedListing
	if err == nil {
		if s.JSON {
			fmt.Fprint(out, `,"stranded":[`)
		}
		stranded, err = s.listStranded(ctx, &jsonItems{out: out}, false)
	}
	l.Stranded = stranded.name
	if err = cmp.Or(err, out.Flush()); err == nil {
		_, err = api.Dismiss.Do(ctx, s.Control, l.Dismissal)
	}
	if s.JSON {
		err = endObject(out, err)
	} else if err == nil {
		fmt.Fprintf(out, "Dismissed %s and %s.\n", human.Plural(l.foreignWrites, "foreign write"), human.Plural(l.DriftKeys, "mismatched key"))
		if stranded.name != "" {
			fmt.Fprintf(out, "Dismissed %s.\n", human.Plural(stranded.transactions, "stranded transaction"))
		}
	}
	return cmp.Or(out.Flush(), err)
}

// jsonItems writes the items of an array.
type jsonItems struct {
	out   io.Writer
	comma string
}

func (j *jsonItems) write(item any) error {
	text, err := json.Marshal(item)
	if err == nil {
		_, err = fmt.Fprintf(j.out, "%s%s", j.comma, text)
	}
	j.comma = ","
	return err
}

// endObject ends a JSON object, with the failure in it if there is one.
func endObject(out io.Writer, failure error) error {
	if failure != nil {
		text, _ := json.Marshal(refusalOf(failure)) // Strings cannot fail.
		fmt.Fprintf(out, ",\"error\":%s}\n", text)
		return ErrShown
	}
	_, err := fmt.Fprintln(out, "}")
	return err
}
