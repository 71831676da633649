package schema

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// compareTime bounds the look at one table's values, during which no other change is followed.
const compareTime = time.Minute

// check fails unless the stored values bear the definition out. The catalog does
// not say what a change of type did to them: USING may have been any expression.
func (d liveDefinition) check(ctx context.Context, sides *plan.Sides) error {
	if d.rekeyed != "" {
		return fmt.Errorf("column %q places the documents, and it or its type was made anew or relabeled", d.rekeyed)
	}
	if len(d.converted) == 0 && !d.required {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, compareTime)
	defer cancel()
	err := d.compareDocuments(ctx, sides)
	if err == nil && d.renumbered {
		var why string
		if why, err = rowAtRisk(ctx, sides, d.table); why != "" {
			err = fmt.Errorf("the change may have converted its keys: %s", why)
		}
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("its documents could not all be compared with its rows in %v", compareTime)
	}
	return err
}

func (d liveDefinition) compareDocuments(ctx context.Context, sides *plan.Sides) error {
	for request := (side.ScanRequest{Table: d.table, MaxBytes: comparedBytes, Sample: true}); ; {
		chunk, err := sides.Target.Scan(ctx, request)
		if err == nil {
			err = d.compare(ctx, sides.Source, chunk.Entries)
		}
		if err != nil || chunk.Last {
			return err
		}
		request.Range = chunk.Rest
	}
}

func (d liveDefinition) compare(ctx context.Context, source side.Side, documents []side.Entry) error {
	t := d.table
	lookup := side.LookupRequest{Table: t, Sample: true}
	for _, document := range documents {
		if document.Row == nil {
			return private.Errorf("document %s would be no row: %s", private.Data(t.AppendKeyJSON(nil, document.Key)), document.Problem)
		}
		lookup.Keys = append(lookup.Keys, document.Key)
	}
	if len(d.converted) == 0 || len(documents) == 0 {
		return nil
	}
	rows, _, err := source.Lookup(ctx, lookup)
	if err != nil {
		return err
	}
	for i, row := range rows {
		read := documents[i].Row.Values(nil, len(t.Columns))
		if row.Row == nil { // it was written after the table halted
			for _, column := range d.converted {
				if c := &t.Columns[column]; err == nil {
					err = cmp.Or(c.CheckLabels(read[column]), c.CheckDeclared(read[column]))
				}
			}
			if err != nil {
				return private.Errorf("document %s would be no row: %v", private.Data(t.AppendKeyJSON(nil, documents[i].Key)), err)
			}
			continue
		}
		held := row.Row.Values(nil, len(t.Columns))
		for _, column := range d.converted {
			if t.Columns[column].Generated && read[column].State != record.Present { // a driver need not write it
				continue
			}
			if c := &t.Columns[column]; held[column].State != read[column].State || !bytes.Equal(c.Respelled(held[column]).Bytes, c.Respelled(read[column]).Bytes) {
				return private.Errorf("the sides differ in column %q at %s, so the change may have converted its values, as USING or a renamed label does",
					t.Columns[column].Name, private.Data(t.AppendKeyJSON(nil, documents[i].Key)))
			}
		}
	}
	return nil
}
