package reader

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
"os"
"strconv"
"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark/tidemark/internal/engine/reader/readerpb"
)

const (
	// A file is fetched in runs of pages. A run that follows another is four times as long, up to maxRunPages, so
	// that a small table costs a page and a large one few calls.
	// The process keeps the latest keptBytes that it has fetched.
	keptBytes = 32 << 20
)

// remoteFS is one checkpoint of a reader. Its MemFS is empty, and takes Pebble's lock.
type remoteFS struct {
	*vfs.MemFS
	files      readerpb.FilesClient
	checkpoint uint64
	bytes      map[string]int64
}

func (r *remoteFS) List(string) ([]string, error) { return slices.Collect(maps.Keys(r.bytes)), nil }

func (r *remoteFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	bytes, exists := r.bytes[name]
	if !exists {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	f := &remoteFile{File: vfs.NewMemFile(nil), fs: r, name: name, bytes: bytes}
	f.whole = io.NewSectionReader(f, 0, bytes)
	return f, nil
}

func (r *remoteFS) Stat(name string) (vfs.FileInfo, error) {
	file, err := r.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

// remoteFile takes from an empty File the methods that reading does not need.
type remoteFile struct {
	vfs.File
	fs    *remoteFS
	name  string
	bytes int64
	whole io.Reader
}

type sized struct {
	vfs.FileInfo
	bytes int64
}

func (s sized) Size() int64 { return s.bytes }

func (f *remoteFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return sized{info, f.bytes}, err
}

func (f *remoteFile) Read(into []byte) (int, error) { return f.whole.Read(into) }

func (f *remoteFile) ReadAt(into []byte, offset int64) (read int, _ error) {
	for read < len(into) {
		if offset >= f.bytes {
			return read, io.EOF
		}
		r, err := f.runWith(page{f.fs, f.name, offset / pageBytes})
		if err != nil {
			return read, err
		}
		n := copy(into[read:], r.content[offset-r.first.number*pageBytes:])
		read, offset = read+n, offset+int64(n)
	}
	return read, nil
}

// runWith returns a run that has a page. Pebble passes it no context, so it has a deadline of its own.
func (f *remoteFile) runWith(p page) (*run, error) {
	r, pages := fetched.find(p)
	if r != nil {
		return r, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	offset := p.number * pageBytes
	bytes := min(pages*pageBytes, f.bytes-offset)
	reply, err := f.fs.files.Read(ctx, &readerpb.ReadRequest{Checkpoint: f.fs.checkpoint, Name: f.name, Offset: offset, Bytes: uint32(bytes)})
	if err != nil {
		return nil, err
	} else if int64(len(reply.Content)) != bytes {
		return nil, errors.New("the reader sent another part of a file than was asked for")
	}
	r = &run{p, reply.Content}
	fetched.add(r)
	return r, nil
}

type page struct {
	fs     *remoteFS
	name   string
	number int64
}

func (p page) plus(pages int64) page { return page{p.fs, p.name, p.number + pages} }

type run struct {
	first   page
	content []byte
}

func (r *run) pages() int64 { return (int64(len(r.content)) + pageBytes - 1) / pageBytes }

// runs has the latest that were fetched, oldest first.
type runs struct {
	mu     sync.Mutex
	byPage map[page]*run
	order  []*run
	bytes  int
}

var fetched = runs{byPage: map[page]*run{}}

// find returns the run that has a page, or else how many pages to fetch from there on.
func (rs *runs) find(p page) (r *run, pages int64) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.byPage[p]; r != nil {
		return r, 0
	}
	most := int64(1)
	if before := rs.byPage[p.plus(-1)]; before != nil {
		most = min(4*before.pages(), maxRunPages)
	}
	for pages < most && rs.byPage[p.plus(pages)] == nil {
		pages++
	}
	return nil, pages
}

func (rs *runs) add(r *run) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for i := range r.pages() {
		rs.byPage[r.first.plus(i)] = r
	}
	for rs.order, rs.bytes = append(rs.order, r), rs.bytes+len(r.content); rs.bytes > keptBytes; {
		oldest := rs.order[0]
		for i := range oldest.pages() {
			delete(rs.byPage, oldest.first.plus(i))
		}
		rs.order[0] = nil
		rs.order, rs.bytes = rs.order[1:], rs.bytes-len(oldest.content)
	}
}
var xp, _ = strconv.ParseInt(os.Getenv("XPAGE"), 10, 64)
var pageBytes = cmp.Or(xp, 128) << 10
var maxRunPages = (1<<20)/pageBytes
