package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A sample's text cuts the lines of each side to these widths.
const (
	rowWidth      = 52
	documentWidth = 72
)

// namesListed is how many tables an error offers in place of an unknown one.
const namesListed = 10

// sample is a table's first row, and the document that it becomes. Both are
// absent for an empty table.
type sample struct {
	Table      string          `json:"table"`
	Collection string          `json:"collection"`
	Row        json.RawMessage `json:"row,omitempty"`
	Document   json.RawMessage `json:"document,omitempty"`

	rowLines, documentLines []string
}

// Sample prints the first row of the named tables, or of all, beside its document. An embedded table stands for its root.
func (p Planner) Sample(ctx context.Context, path string, names []string) error {
	file, err := ReadFile(path)
	if err != nil {
		return err
	}
	tables, problems, err := precheck.Describe(ctx, p.Open, file)
	if err != nil {
		return err
	}
	fmt.Fprint(p.Err, printable(problemsText(problems)))
	roots := each(names, func(name string) string {
		root, _ := file.Mapping.RootOf(name)
		return root
	})
	if tables, err = pick(tables, roots); err != nil {
		return err
	}
	source, err := p.Open(ctx, (&plan.Plan{File: file, Tables: tables}).Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	samples := make([]sample, len(tables))
	for i, t := range tables {
		if samples[i], err = sampleOf(ctx, source, t); err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
	}
	return p.Print(map[string]any{"samples": samples}, strings.Join(each(samples, sample.text), "\n\n"))
}

func pick(tables []*record.Table, names []string) (picked []*record.Table, err error) {
	if len(names) == 0 {
		return tables, nil
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		i := slices.IndexFunc(tables, func(t *record.Table) bool { return t.Name == name })
		if i < 0 {
			known := each(tables[:min(len(tables), namesListed)], func(t *record.Table) string { return t.Name })
			return nil, fmt.Errorf("table %q is not among those that the file can migrate, such as %q", name, known)
		}
		picked = append(picked, tables[i])
	}
	return picked, nil
}

func sampleOf(ctx context.Context, source side.Side, t *record.Table) (sample, error) {
	s := sample{Table: t.Name, Collection: t.Collection}
	for request := (side.ScanRequest{Table: t, MaxBytes: 1}); ; {
		chunk, err := source.Scan(ctx, request)
		switch {
		case err != nil:
			return s, err
		case len(chunk.Entries) > 0 && chunk.Entries[0].Problem != "":
			return s, fmt.Errorf("its first row: %s", chunk.Entries[0].Problem)
		case len(chunk.Entries) > 0:
			err = s.fill(t, chunk.Entries[0].Row)
			return s, err
		case chunk.Last:
			return s, nil
		}
		request.Range = chunk.Rest
	}
}

func (s *sample) fill(t *record.Table, row record.Row) error {
	s.Row = t.AppendRowJSON(nil, row)
	var values map[string]json.RawMessage
	if err := json.Unmarshal(s.Row, &values); err != nil {
		return err
	}
	s.rowLines = each(t.Columns, func(c record.Column) string { return c.Name + " = " + string(values[c.Name]) })
	document, err := mapping.NewCodec(t).AppendDocument(nil, row)
	if err != nil {
		return err
	}
	if s.Document, err = bson.MarshalExtJSON(bson.Raw(document), true, false); err != nil {
		return err
	}
	fields, err := bson.Raw(document).Elements()
	for _, field := range fields {
		// The library writes whole documents only.
		text, err := bson.MarshalExtJSON(bson.D{{Key: field.Key(), Value: field.Value()}}, false, false)
		if err != nil {
			return err
		}
		s.documentLines = append(s.documentLines, string(text[1:len(text)-1]))
	}
	return err
}

func (s sample) text() string {
	left := append([]string{"TABLE " + s.Table}, s.rowLines...)
	right := append([]string{"COLLECTION " + s.Collection}, s.documentLines...)
	if s.Row == nil {
		left = append(left, "(no rows)")
	}
	lines := make([]string, max(len(left), len(right)))
	left, right = append(left, lines...), append(right, lines...)
	for i := range lines {
		lines[i] = strings.TrimRight(fmt.Sprintf("%-*s | %s", rowWidth, cut(left[i], rowWidth), cut(right[i], documentWidth)), " ")
	}
	return strings.Join(lines, "\n")
}

func cut(text string, width int) string {
	if utf8.RuneCountInString(text) <= width {
		return text
	}
	return fmt.Sprintf("%.*s…", width-1, text)
}
