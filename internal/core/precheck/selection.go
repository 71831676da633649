package precheck

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// describeSelected returns the tables that the file asks for, sorted by name, and the problems of those that are unfit.
func describeSelected(ctx context.Context, catalog side.Catalog, file spec.File) (tables []*record.Table, problems []side.Problem, err error) {
	names := slices.DeleteFunc(slices.Clone(file.Tables), spec.IsPattern)
	if len(names) < len(file.Tables) || len(names) == 0 {
		if tables, problems, err = catalog.Describe(ctx, nil); err != nil {
			return nil, nil, err
		}
		tables = slices.DeleteFunc(tables, func(t *record.Table) bool { return !file.Selects(t.Name) || slices.Contains(names, t.Name) })
		problems = slices.DeleteFunc(problems, func(p side.Problem) bool {
			return p.Table != "" && (!file.Selects(p.Table) || slices.Contains(names, p.Table))
		})
	}
	if names = slices.DeleteFunc(names, file.Excludes); len(names) > 0 {
		named, theirs, err := catalog.Describe(ctx, names)
		if err != nil {
			return nil, nil, err
		}
		tables, problems = append(tables, named...), append(problems, theirs...)
		slices.SortFunc(tables, func(a, b *record.Table) int { return strings.Compare(a.Name, b.Name) })
	}
	return slices.CompactFunc(tables, func(a, b *record.Table) bool { return a.Name == b.Name }), problems, nil
}

// TableNames returns the names of all the source's tables, fit or not, in order.
func TableNames(ctx context.Context, source side.Side) ([]string, error) {
	tables, problems, err := Tables(ctx, source, spec.File{})
	return slices.Sorted(slices.Values(record.Names(WithUnfit(tables, problems)))), err
}

// LeavesTables reports whether the source has a table that a file does not ask for, and that is neither among the moved ones nor a schema tool's.
func LeavesTables(ctx context.Context, source side.Side, file spec.File, moved []string) (bool, error) {
	tables, problems, err := Tables(ctx, source, spec.File{})
	return slices.ContainsFunc(WithUnfit(tables, problems), func(t *record.Table) bool {
		return !file.Selects(t.Name) && !slices.Contains(moved, t.Name) && spec.ToolTables([]*record.Table{t}) == nil
	}), err
}

// WithUnfit adds to some tables one with only a name for each other table that has a problem.
func WithUnfit(tables []*record.Table, problems []side.Problem) []*record.Table {
	all := slices.Clone(tables)
	for _, p := range problems {
		if p.Table != "" && !slices.ContainsFunc(all, func(t *record.Table) bool { return t.Name == p.Table }) {
			all = append(all, &record.Table{Name: p.Table})
		}
	}
	return all
}

// foreignWildcards are those of pg_dump, of LIKE and of regular expressions.
var foreignWildcards = regexp.MustCompile(`[?%]|\[.*?\]\+?|\(.*?\)|^\.\*`)

// foreignQuotes are those of SQL, of Markdown and of word processors.
var foreignQuotes = regexp.MustCompile("[\"'`\\\\\\p{Pi}\\p{Pf}„]")

// mayMean reports whether a pattern would match a table as other tools read it, with the database and the schema named.
// One that is unmatched is also read as a list, in any case and any schema, and with their quotes and wildcards.
func mayMean(pattern, table string, unmatched bool) bool {
	listed := strings.Split(strings.ReplaceAll(pattern, ";", ","), ",")
	if unmatched && len(listed) > 1 && slices.ContainsFunc(listed, func(one string) bool { return mayMean(one, table, true) }) {
		return true
	} else if unmatched {
		pattern = strings.TrimSpace(foreignQuotes.ReplaceAllString(pattern, ""))
		pattern = strings.ReplaceAll(strings.TrimRight(strings.TrimLeft(pattern, " ^"), " $"), "_.*", "_*")
		pattern, table = strings.ToLower(foreignWildcards.ReplaceAllString(pattern, "*")), strings.ToLower(table)
	}
	if strings.Trim(pattern, "*.") == "" { // nobody means to exclude everything
		return false
	}
	parts := strings.Split(pattern, ".")
	schema, name, qualified := strings.Cut(table, ".")
	if !qualified {
		schema, name = "public", schema
	}
	last := len(parts) - 1
	if last == 0 {
		return (unmatched || !qualified) && spec.Matches(parts[0], name)
	}
	return spec.Matches(parts[last-1], schema) && spec.Matches(parts[last], name)
}

// unmatchedEntries finds likely mistakes. An exclusion that misses is refused, since the table that was meant
// would be copied. Only a pattern that could match, and seems meant for no present table, may be there for tables to come.
func unmatchedEntries(ctx context.Context, source side.Side, file spec.File) (problems []side.Problem, err error) {
	patterns := slices.DeleteFunc(slices.Clone(file.Tables), func(entry string) bool { return !spec.IsPattern(entry) })
	if len(patterns)+len(file.ExcludeTables) == 0 {
		return nil, nil
	}
	names, err := TableNames(ctx, source)
	if err != nil {
		return nil, err
	}
	const fix = "correct or remove it; a table is named table in the schema public, and schema.table elsewhere, and * is the only wildcard"
	for i, entry := range slices.Concat(patterns, file.ExcludeTables) {
		excludes := i >= len(patterns)
		matched := slices.ContainsFunc(names, func(name string) bool { return spec.Matches(entry, name) })
		missed := -1
		if excludes && spec.IsPattern(entry) {
			missed = slices.IndexFunc(names, func(name string) bool {
				return mayMean(entry, name, !matched) && file.Selects(name) && !slices.Contains(file.Tables, name)
			})
		}
		if missed >= 0 {
			problems = append(problems, side.Problem{Text: fmt.Sprintf("%q in exclude_tables does not match the table %q, which would be copied", entry, names[missed]), Fix: fix})
		} else if !matched {
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("%q in %s matches no table", entry, map[bool]string{false: "tables", true: "exclude_tables"}[excludes]), Fix: fix,
				Warning: !excludes || spec.IsPattern(entry) && !strings.HasPrefix(entry, "public."),
			})
		}
	}
	return problems, nil
}
