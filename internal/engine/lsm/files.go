package lsm

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const writeBufferBytes = 256 << 10

// files is the file system of one DB. It gathers the writes to table and blob
// files, which Pebble makes a block at a time, and notes what each should hold.
// Such a file is only appended to, and is synced before anything reads it.
type files struct {
	vfs.FS
	// outside makes the files that the DB ingests.
	outside *files
	// fault is the first damage that was met.
	fault atomic.Pointer[error]

	mu    sync.Mutex
	known map[string]content
}

// content is what a file should hold. The hash of one from an earlier run is 0 until it has been read.
type content struct {
	bytes int64
	hash  uint64
}

func newFiles() *files { return &files{FS: vfs.Default, known: map[string]content{}} }

func (fs *files) Unwrap() vfs.FS { return fs.FS }

// damaged notes a fault. Its error does not wrap the cause, which Pebble would act on.
func (fs *files) damaged(path string, cause error) error {
	err := fmt.Errorf("%w: %s: %s", ErrDamaged, path, cause.Error())
	fs.fault.CompareAndSwap(nil, &err)
	return err
}

func (fs *files) remember(name string, c content) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.known[name] = c
}

func (fs *files) forget(name string) (content, bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	c, ok := fs.known[name]
	delete(fs.known, name)
	return c, ok
}

func (fs *files) Remove(name string) error {
	fs.forget(name)
	return fs.FS.Remove(name)
}

// Link is how Pebble ingests a file.
func (fs *files) Link(from, to string) error {
	err := fs.FS.Link(from, to)
	if made, ok := fs.outside.forget(from); ok && err == nil {
		fs.remember(to, made)
	}
	return err
}

// Open tries a blob file's footer first, because Pebble panics if that is missing or damaged.
func (fs *files) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(name) == ".blob" {
		if err := fs.tryFooter(name); IsDamage(err) || errors.Is(err, os.ErrNotExist) {
			return nil, fs.damaged(name, err)
		}
	}
	return fs.FS.Open(name, options...)
}

func (fs *files) tryFooter(name string) error {
	file, err := fs.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

func (fs *files) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if kind := filepath.Ext(name); err != nil || kind != ".sst" && kind != ".blob" {
		return file, err
	}
	return &newFile{File: file, fs: fs, name: name, buffer: bufio.NewWriterSize(file, writeBufferBytes), hash: xxh3.New()}, nil
}

type newFile struct {
	vfs.File
	fs     *files
	name   string
	buffer *bufio.Writer
	hash   *xxh3.Hasher
	bytes  int64
}

func (f *newFile) Write(p []byte) (int, error) {
	f.bytes += int64(len(p))
	_, _ = f.hash.Write(p) // cannot fail
	return f.buffer.Write(p)
}

func (f *newFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *newFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *newFile) Close() error {
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	if err == nil {
		f.fs.remember(f.name, content{f.bytes, f.hash.Sum64()})
	}
	return err
}

func (f *newFile) SyncTo(length int64) (bool, error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
