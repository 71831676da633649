package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

const askTheCluster = "only its control nodes know the fields that the documents have; name them with --control, and give the migration's own file"

// Models prints the types of a migration file's documents, and what the clients need to know of its tables.
// Each table that has documents is as the cluster has mapped it. The file maps the others.
func (p Planner) Models(ctx context.Context, path string, mapped api.Mapped, printer func(models.Models) string) error {
	file, err := ReadFile(path)
	if err != nil {
		return err
	}
	if file.Source.BuiltIn() || file.Target.BuiltIn() {
		return errors.New("models are for a migration from PostgreSQL to MongoDB; a built-in engine is used through the gateway")
	}
	if mapped.Name != file.Name && mapped.Target != spec.Place(file.Target.URL) {
		mapped = api.Mapped{}
	}
	config := (&plan.Plan{File: file}).Config(side.Source)
	config.DescribeMoved = true
	source, err := p.Open(ctx, config)
	if err != nil {
		return fmt.Errorf("open the source: %w", err)
	}
	defer source.Close()
	if err := refuseUnknownMigration(ctx, source, mapped); err != nil {
		return err
	}
	tables, err := p.modelled(ctx, file, mapped)
	if err != nil {
		return err
	}
	names := record.Names(record.WithEmbedded(tables))
	fillings, err := source.As.Noter.Fillings(ctx, names)
	if err != nil {
		return fmt.Errorf("read the defaults: %w", err)
	}
	for _, name := range names {
		if _, found := fillings[name]; !found {
			return fmt.Errorf("the defaults of table %q cannot be read, since the source no longer has it; create it there again, with no rows", name)
		}
	}
	described, err := models.Of(tables, fillings, file.Target.GatewayFence)
	if err == nil {
		_, err = fmt.Fprint(p.Out, printer(described))
	}
	return err
}

// modelled returns the tables that the cluster has mapped, and the file's others.
func (p Planner) modelled(ctx context.Context, file spec.File, mapped api.Mapped) ([]*record.Table, error) {
	planned := slices.Concat(mapped.Running, mapped.Moved)
	described, problems, err := precheck.Describe(ctx, p.Open, file, planned...)
	if err != nil {
		return nil, err
	}
	known := record.Names(record.WithEmbedded(planned))
	problems = slices.DeleteFunc(problems, func(p side.Problem) bool { return slices.Contains(known, p.Table) })
	if at := slices.IndexFunc(problems, func(p side.Problem) bool { return p.Moved }); at >= 0 {
		return nil, fmt.Errorf("a finished migration has moved table %q, and %s", problems[at].Table, askTheCluster)
	}
	fmt.Fprint(p.Err, printable(problemsText(problems)))
	if slices.ContainsFunc(problems, func(p side.Problem) bool { return !p.Warning }) {
		return nil, errors.New("the models would lack some tables, so mend those problems first")
	}
	if name := firstUnfollowed(mapped.Running, described); name != "" {
		return nil, fmt.Errorf("the migration has not yet followed a change to the columns of table %q; see `tidemark status`, and try again once it has", name)
	}
	tables := append(slices.DeleteFunc(described, func(t *record.Table) bool { return slices.Contains(known, t.Name) }), planned...)
	slices.SortFunc(tables, func(a, b *record.Table) int { return strings.Compare(a.Name, b.Name) })
	return tables, nil
}

// firstUnfollowed names a planned table whose columns are no longer those of the source.
func firstUnfollowed(planned, described []*record.Table) string {
	current := map[string]*record.Table{}
	for _, t := range record.WithEmbedded(described) {
		current[t.Name] = t
	}
	for _, old := range record.WithEmbedded(planned) {
		if t := current[old.Name]; t != nil && !slices.EqualFunc(old.Columns, t.Columns, func(a, b record.Column) bool { return a.Name == b.Name && a.Type == b.Type }) {
			return old.Name
		}
	}
	return ""
}

// refuseUnknownMigration fails if the source is in another migration than the one whose tables are known.
func refuseUnknownMigration(ctx context.Context, source side.Side, mapped api.Mapped) error {
	standing, err := source.Standing(ctx, 0)
	if err != nil {
		return fmt.Errorf("ask whether the source is in a migration: %w", err)
	}
	// The state of another user's migration cannot be read.
	if o := standing.Occupant; o == nil && mapped.Migration == "" || o != nil && o.Migration != "" && !o.Finished && o.Migration != mapped.Migration {
		return errors.New("the source is in a migration, and " + askTheCluster)
	}
	return nil
}
