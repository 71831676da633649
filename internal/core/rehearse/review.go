package rehearse

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mostFindings is how many are listed. All are counted.
const mostFindings = 100

// Finding is what is wrong with a row, or with a whole collection.
type Finding struct {
	Table   string          `json:"table"`
	Key     json.RawMessage `json:"key,omitempty"`
	Problem string          `json:"problem"`
}

// Findings lists the first of some.
type Findings struct {
	Count int       `json:"count"`
	First []Finding `json:"first,omitempty"`
}

func (f *Findings) add(table string, key []byte, problem string) {
	if f.Count++; len(f.First) < mostFindings {
		f.First = append(f.First, Finding{table, key, problem})
	}
}

// Scan stands for the queries of one form that have read a whole collection.
type Scan struct {
	Collection string `json:"collection"`
	// Query has no values. It is empty where the database only counts scans.
	Query string `json:"query,omitempty"`
	Times int64  `json:"times"`
}

// Survey is what a Scratch knows of its collections.
type Survey struct {
	// Broken is what Open was given.
	Broken   []string
	Findings []Finding
	// Scans has the most frequent first.
	Scans    []Scan
	Warnings []string
}

// Review is the verdict on what the application's tests have left.
type Review struct {
	Documents int64 `json:"documents"`
	// Stuck has what would not come back to the source.
	Stuck Findings `json:"would_not_come_back"`
	Scans []Scan   `json:"scans"`
	// Unchecked names the foreign keys that were not looked at.
	Unchecked []string `json:"unchecked_foreign_keys"`
	Warnings  []string `json:"warnings"`
}

// Inspect maps every document of the scratch database back to its row, and follows the foreign keys. It changes nothing.
func Inspect(ctx context.Context, tables []*record.Table, scratch Scratch) (Review, error) {
	survey, err := scratch.Survey(ctx)
	if err != nil {
		return Review{}, err
	}
	l := linksOf(tables)
	r := Review{Scans: append([]Scan{}, survey.Scans...), Unchecked: append(append([]string{}, l.others...), survey.Broken...), Warnings: append([]string{}, survey.Warnings...)}
	for _, f := range survey.Findings {
		r.Stuck.add(f.Table, f.Key, f.Problem)
	}
	for _, t := range tables {
		if err := scratch.Visit(ctx, t, func(e side.Entry) {
			if r.Documents++; e.Problem != "" {
				r.Stuck.add(t.Name, t.AppendKeyJSON(nil, e.Key), e.Problem)
			}
			l.note(t, e)
		}); err != nil {
			return Review{}, fmt.Errorf("table %q: %w", t.Name, err)
		}
	}
	for _, k := range l.all {
		if slices.Contains(survey.Broken, k.name) {
			continue
		}
		for _, key := range l.missing(k) {
			r.Stuck.add(k.child.Name, k.child.AppendKeyJSON(nil, record.Key(k.wants[key])),
				fmt.Sprintf("it breaks the foreign key %s, since %s has no row %s", k.name, k.parent.Name, k.parent.AppendKeyJSON(nil, record.Key(key))))
		}
	}
	return r, nil
}
