package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// maxFamilyBytes leaves a family room to double within MongoDB's limit.
	maxFamilyBytes = 8 << 20
	// Each change of a child costs its whole family, which shows from largeFamilyBytes on.
	largeFamilyBytes = 256 << 10
	// measuredRows of one table are over maxFamilyBytes, however narrow.
	measuredRows = 1 << 20
	// commonLinks takes a child's link as columns, the table and its OID. It finds the most common links in about a thousand pages.
	commonLinks = `(SELECT %[1]s FROM %[2]s TABLESAMPLE SYSTEM ((
		SELECT least(100, 100 * 8e6 / greatest(sum(pg_catalog.pg_relation_size(member)), 1))
		FROM (SELECT %[3]d::oid UNION SELECT relid FROM pg_catalog.pg_partition_tree(%[3]d::oid)) AS m (member)))
		GROUP BY %[1]s ORDER BY count(*) DESC LIMIT 3)`
	// analyzedLinks takes a lone link's value as read from the text named common, the table's OID and the column's number. ANALYZE has seen thirty times as many pages.
	analyzedLinks = ` UNION SELECT %s
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace JOIN pg_catalog.pg_attribute a ON attrelid = c.oid
		JOIN pg_catalog.pg_stats s ON (schemaname, tablename, s.attname) = (nspname, relname, a.attname),
		pg_catalog.unnest((most_common_vals::text::text[])[1:3]) AS common WHERE c.oid = %d::oid AND attnum = %d`
)

// checkFamilySizes measures the families that look largest, unless there is a refusal already, which may be why that would fail.
func (s *Side) checkFamilySizes(ctx context.Context, relations map[string]*catalog.Relation, known []side.Problem) (problems []side.Problem, _ error) {
	if refuses(known) {
		return nil, nil
	}
	for _, root := range s.Config.Tables {
		if !root.Embeds() {
			continue
		}
		var key string
		var size int64
		err := s.Pools.Control.QueryRow(ctx, familySurvey(relations).largest(record.Apart([]*record.Table{root}))).Scan(&key, &size)
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			return nil, fmt.Errorf("measure the families of table %q: %w", root.Name, err)
		}
		p := side.Problem{
			Table: root.Name, Text: fmt.Sprintf("the rows that are embedded under its key %s take about %s", key, human.Size(size)),
			Fix: "remove the embed of the table that has most of them, so that it gets a collection of its own",
		}
		if size > maxFamilyBytes {
			p.Text += ", which is over half of what MongoDB allows a document"
			problems = append(problems, p)
		} else if size > largeFamilyBytes {
			p.Text, p.Warning = p.Text+", and a change of any one reads and compares them all", true
			problems = append(problems, p)
		}
	}
	return problems, nil
}

// familySurvey writes queries over a family's relations, which it has by name. In them, each table is called by its OID.
type familySurvey map[string]*catalog.Relation

func (f familySurvey) alias(m *record.Member) string { return fmt.Sprint("t", f[m.Own.Name].OID) }

func (f familySurvey) from(m *record.Member) string { return f[m.Own.Name].SQL + " AS " + f.alias(m) }

func (f familySurvey) columns(m *record.Member, columns []int) string {
	var names []string
	for _, i := range columns {
		names = append(names, f.alias(m)+"."+f[m.Own.Name].Columns[i].SQL)
	}
	return store.List(names)
}

func (f familySurvey) linked(m *record.Member) string {
	return fmt.Sprintf("(%s) OPERATOR(pg_catalog.=) (%s)", f.columns(m, m.Embedding.Link), f.columns(m.Parent, m.Parent.Own.Key))
}

// largest returns the query for the key of the largest family that it finds, and about the bytes of its children as documents.
func (f familySurvey) largest(tables []*record.Table) string {
	root := tables[0].Member
	var suspects, sizes []string
	for _, t := range tables[1:] {
		suspects, sizes = append(suspects, f.crowdedRoots(t.Member)), append(sizes, f.bytesOf(t.Member))
	}
	return fmt.Sprintf("SELECT pg_catalog.jsonb_build_array(%s)::text, (%s)::int8 FROM (%s) AS %s ORDER BY 2 DESC LIMIT 1",
		f.columns(root, root.Own.Key), strings.Join(sizes, " + "), strings.Join(suspects, " UNION "), f.alias(root))
}

// crowdedRoots returns the query for the roots of those parents that have the most rows of a child.
func (f familySurvey) crowdedRoots(child *record.Member) string {
	r, link := f[child.Own.Name], child.Embedding.Link
	links := fmt.Sprintf(commonLinks, f.columns(child, link), f.from(child), r.OID)
	if len(link) == 1 {
		links += fmt.Sprintf(analyzedLinks, value.FromText("common", r.Columns[link[0]].BaseSQL), r.OID, child.Own.Columns[link[0]].Number)
	}
	from := []string{"(" + links + ") AS " + f.alias(child)}
	for m := child; m.IsChild(); m = m.Parent {
		from = append(from, f.from(m.Parent)+" ON "+f.linked(m))
	}
	return "SELECT " + f.columns(child.Root(), child.Root().Own.Key) + " FROM " + strings.Join(from, " JOIN ")
}

// bytesOf returns the expression for the size of a child's rows under one root.
func (f familySurvey) bytesOf(child *record.Member) string {
	const besideName = 7 // a field's type and ends, and what a value takes beyond its text
	var from, links []string
	for m := child; m.IsChild(); m = m.Parent {
		from, links = append(from, f.from(m)), append(links, f.linked(m))
	}
	overhead := besideName
	for i, c := range child.Own.Columns {
		if !slices.Contains(child.Embedding.Link, i) {
			overhead += len(c.Name) + besideName
		}
	}
	return fmt.Sprintf("(SELECT coalesce(sum(bytes), 0) FROM (SELECT pg_catalog.octet_length(ROW(%s.*)::text) + %d FROM %s WHERE %s LIMIT %d) AS measured (bytes))",
		f.alias(child), overhead, store.List(from), strings.Join(links, " AND "), measuredRows)
}
