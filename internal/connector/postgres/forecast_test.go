package postgres_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// busySource has the application write a megabyte of log while it is checked.
type busySource struct {
	*postgres.Side
	f *fixture
}

func (s busySource) Sizes(ctx context.Context) ([]side.Size, error) {
	s.f.admin("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000))")
	return s.Side.Sizes(ctx)
}

func TestCheckForetellsDocumentsThatAreFarLargerThanTheirRows(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), `CREATE TABLE notes (id int PRIMARY KEY, note text);
		INSERT INTO notes SELECT g, repeat('x', 20000) FROM generate_series(1, 1000) g; ANALYZE notes`)
	var file spec.File
	file.Source.URL, file.Source.AppUsers = f.config.URL, f.config.AppUsers
	report, _ := precheck.Inspect(f.ctx, func(ctx context.Context, config side.Config) (side.Side, error) {
		if config.URL != f.config.URL {
			return side.Side{}, errors.New("there is no target")
		}
		s, err := postgres.Open(ctx, config)
		return side.Opened(busySource{s, f}, err)
	}, file, precheck.Cluster{Slots: 4})
	f.require(report.Bytes < 1e6 && report.DocumentBytes > 20e6 && report.DocumentBytes < 21e6 && report.DiskBytes < 2e6,
		"%d bytes of rows become %d of documents and %d on disk", report.Bytes, report.DocumentBytes, report.DiskBytes)
	f.require(report.LogBytesPerSecond > 10_000 && len(report.Limits) > 0, "the forecast is %+v", report.Forecast)
}
