package shard

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ingestLoads has a load's documents enter Pebble as a sorted file, in place of
// passing through the memtable.
const ingestLoads = false

// ingest commits a load's batch, which is in key order, as one file for each
// key space. The documents' file then overlaps nothing, and the tally and the
// progress enter atomically with it.
func (u *update) ingest() error {
	var paths []string
	var writer *sstable.Writer
	var current byte
	options := pebbleOptions()
	options.EnsureDefaults()
	for reader := u.batch.Reader(); ; {
		_, key, value, more, err := reader.Next()
		if writer != nil && (!more || key[0] != current) {
			err, writer = errors.Join(err, writer.Close()), nil
		}
		if err != nil {
			return err
		} else if !more {
			return u.shard.db.Ingest(context.Background(), paths)
		}
		if writer == nil {
			current, paths = key[0], append(paths, filepath.Join(u.shard.dir, fmt.Sprintf("load-%c.tmp", key[0])))
			file, err := options.FS.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, u.shard.db.TableFormat()))
		}
		if err := writer.Set(key, value); err != nil {
			return err
		}
	}
}

func (u *update) write() error {
	if ingestLoads && u.loads {
		return u.ingest()
	}
	return u.batch.Commit(pebble.NoSync)
}
