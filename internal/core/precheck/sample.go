package precheck

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A sample reads sampleBytes of each of the largestTables, and an eighth of that of further ones up to sampledTables, within sampleTimeout.
	largestTables, sampledTables = 4, 64
	sampleBytes                  = 1 << 20
	sampleTimeout                = 2 * time.Second
	// MongoDB compresses pages of pageBytes. An index takes about indexEntryBytes for each document, beside the values.
	pageBytes       = 32 << 10
	indexEntryBytes = 18
)

// scanSample is what some tables come to, going by the first rows of each.
type scanSample struct {
	// estimated is what the source said of the tables, and bytes what their rows come to.
	estimated side.Size
	bytes     float64
	// scanSeconds is how long one reader would take over them, and mapSeconds how long one core would to make their documents and map those back.
	scanSeconds, mapSeconds float64
	// indexEntries leaves out those of _id.
	documentBytes, diskBytes, indexEntries float64
}

// takeSample leaves out a table that it cannot read. The other checks say why.
func takeSample(ctx context.Context, source side.Side, tables []*record.Table, sizes []side.Size) (s scanSample) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	order := make([]int, len(tables))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(sizes[j].Bytes, sizes[i].Bytes) })
	// The built-in engines are estimated by their scans alone, and a whole small table says little about those.
	scansOnly, most := source.As.Scrubber != nil, sampledTables
	if scansOnly {
		most = largestTables
	}
	for rank, i := range order[:min(len(order), most)] {
		// The first scan pays for a connection and for the table's description.
		request := side.ScanRequest{Table: tables[i], MaxBytes: 1, Sample: true}
		first, err := source.Scan(ctx, request)
		if err != nil {
			continue
		}
		if request.MaxBytes, request.AsOf = sampleBytes, first.High; rank >= largestTables {
			request.MaxBytes /= 8
		}
		began := time.Now()
		chunk, err := source.Scan(ctx, request)
		if err != nil || len(chunk.Entries) == 0 || chunk.Last && scansOnly {
			continue
		}
		scale := 1.0
		if !chunk.Last {
			scale = float64(sizes[i].Rows) / float64(len(chunk.Entries))
		}
		s.scanSeconds += time.Since(began).Seconds() * scale
		s.estimated.Rows, s.estimated.Bytes = s.estimated.Rows+sizes[i].Rows, s.estimated.Bytes+sizes[i].Bytes
		s.addRows(tables[i], chunk.Entries, scale)
	}
	return s
}

// DiskBytes returns about what some rows take on MongoDB's disk, with their indexes.
func DiskBytes(t *record.Table, entries []side.Entry) int64 {
	var s scanSample
	s.addRows(t, entries, 1)
	return int64(s.diskBytes)
}

// addRows counts some rows so many times. One that cannot be mapped counts as no document.
func (s *scanSample) addRows(t *record.Table, entries []side.Entry, times float64) {
	codec := mapping.NewCodec(t)
	var documents, document, row []byte
	var values []record.Value
	var mapTime time.Duration
	var rowBytes, diskBytes int
	for _, entry := range entries {
		began := time.Now()
		if made, err := codec.AppendDocument(document[:0], entry.Row); err == nil {
			row, _ = codec.AppendRow(row[:0], made)
			mapTime += time.Since(began)
			document, documents = made, append(documents, made...)
		}
		rowBytes, diskBytes = rowBytes+len(entry.Row), diskBytes+len(entry.Key)+indexEntryBytes*(1+len(t.Indexes))
		values = entry.Row.Values(values[:0], len(t.Columns))
		for _, index := range t.Indexes {
			for _, column := range index.Columns {
				diskBytes += len(values[column].Bytes)
			}
		}
	}
	for page := range slices.Chunk(documents, pageBytes) {
		diskBytes += len(snappy.Encode(nil, page))
	}
	s.bytes += times * float64(rowBytes)
	s.documentBytes += times * float64(len(documents))
	s.diskBytes += times * float64(diskBytes)
	s.indexEntries += times * float64(len(entries)*len(t.Indexes))
	s.mapSeconds += times * mapTime.Seconds()
}
