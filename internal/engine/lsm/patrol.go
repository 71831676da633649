package lsm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// maxPatrolBytes bounds a step. Damage matters here only while the cache hides
// it, and little of a large store is cached.
const maxPatrolBytes = 1 << 20

// patrol is a round of the files.
type patrol struct {
	format sstable.ReaderOptions
	mu     sync.Mutex
	// The first of the names has been hashed up to offset.
	names  []string
	offset int64
	hash   xxh3.Hasher
}

// Patrol reads some more of the files themselves. A scrub reads through the
// cache and through open files, which hide changed bytes and removed files. With
// begin, it checks each file's size, and starts a round unless one is under way.
func (db *DB) Patrol(bytes int64, begin bool) error {
	p, fs := &db.patrol, db.files
	p.mu.Lock()
	defer p.mu.Unlock()
	if begin {
		names, err := fs.checkSizes()
		if err != nil {
			return err
		} else if len(p.names) == 0 {
			p.names = names
		}
	}
	for bytes = min(bytes, maxPatrolBytes); bytes > 0 && len(p.names) > 0; {
		name := p.names[0]
		if p.offset == 0 {
			p.hash.Reset()
		}
		read, err := hashPart(&p.hash, name, p.offset, bytes)
		if p.offset, bytes = p.offset+read, bytes-read; err == nil && bytes == 0 {
			return nil
		}
		found := content{p.offset, p.hash.Sum64()}
		p.names, p.offset = p.names[1:], 0
		if err == nil && fs.unhashed(name) {
			err = checkBlocks(name, p.format)
		}
		if err := fs.compare(name, found, err); err != nil {
			return err
		}
	}
	return nil
}

func hashPart(hash io.Writer, name string, offset, bytes int64) (int64, error) {
	file, err := os.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return io.Copy(hash, io.NewSectionReader(file, offset, bytes))
}

func (fs *files) unhashed(name string) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.known[name].hash == 0
}

// checkBlocks vouches for a table file of an earlier run, by Pebble's own checksums.
func checkBlocks(name string, format sstable.ReaderOptions) error {
	if filepath.Ext(name) != ".sst" {
		return nil
	}
	file, err := vfs.Default.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, format)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// checkSizes returns the files' names.
func (fs *files) checkSizes() ([]string, error) {
	fs.mu.Lock()
	names := slices.Collect(maps.Keys(fs.known))
	fs.mu.Unlock()
	for _, name := range names {
		var found content
		info, err := os.Stat(name)
		if err == nil {
			found.bytes = info.Size()
		}
		if err := fs.compare(name, found, err); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// compare judges what a look at a file found, unless Pebble has let go of the file since.
func (fs *files) compare(name string, found content, err error) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	want, wanted := fs.known[name]
	switch {
	case !wanted:
		return nil
	case IsDamage(err) || errors.Is(err, os.ErrNotExist):
		return fs.damaged(name, err)
	case err != nil:
		return err
	case found.bytes != want.bytes:
		return fs.damaged(name, fmt.Errorf("it has %d bytes, and had %d", found.bytes, want.bytes))
	case want.hash == 0:
		fs.known[name] = found
	case found.hash != 0 && found.hash != want.hash:
		return fs.damaged(name, errors.New("its bytes have changed"))
	}
	return nil
}
