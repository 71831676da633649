package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/models"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Models prints the types of a migration file's documents, and what the clients need to know of its tables.
func (p Planner) Models(ctx context.Context, path string, printer func(models.Models) string) error {
	file, err := ReadFile(path)
	if err != nil {
		return err
	}
	if file.Source.BuiltIn() || file.Target.BuiltIn() {
		return errors.New("models are for a migration from PostgreSQL to MongoDB; a built-in engine is used through the gateway")
	}
	tables, problems, err := precheck.Describe(ctx, p.Open, file)
	if err != nil {
		return err
	}
	fmt.Fprint(p.Err, printable(problemsText(problems)))
	if slices.ContainsFunc(problems, func(p side.Problem) bool { return !p.Warning }) {
		return errors.New("the models would lack some tables, so mend those problems first")
	}
	source, err := p.Open(ctx, (&plan.Plan{File: file, Tables: tables}).Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	fillings, err := source.As.Noter.Fillings(ctx, record.Names(record.WithEmbedded(tables)))
	if err != nil {
		return fmt.Errorf("read the defaults: %w", err)
	}
	described, err := models.Of(tables, fillings, file.Target.GatewayFence)
	if err == nil {
		_, err = fmt.Fprint(p.Out, printer(described))
	}
	return err
}
