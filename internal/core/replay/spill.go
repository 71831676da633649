package replay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// spillBytes bounds a feed's files. It holds about 40 minutes of one shard in 32, at 80,000 narrow changes a second.
	spillBytes = 2 << 30
	// A spill has about spillFiles files when it is full. Each gives its room back once all of it has been read.
	spillFiles = 64
)

// spill keeps parcels on disk, for a feed whose log has only one reader. The live side keeps
// them too, so nothing is synced. The files have no name, and are encrypted under a key that
// is stored nowhere: no row outlasts the feed, and damage shows. It is safe for concurrent use.
type spill struct {
	limitBytes int64

	mu     sync.Mutex
	cipher cipher.AEAD
	// files has those with parcels yet to be read. Only the last is written to.
	files  []*spillFile
	packer side.Packer
}

func newSpill() *spill { return &spill{limitBytes: spillBytes} }

type spillFile struct {
	*os.File
	sizeBytes int64
	unread    int
}

// spilledParcel is a parcel less its changes, and the place of those.
type spilledParcel struct {
	parcel
	file   *spillFile
	offset int64
	size   int
}

func (s *spill) write(p parcel) (spilledParcel, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	file, err := s.fileWithRoom()
	if err != nil {
		return spilledParcel{}, err
	}
	spilled, pack := spilledParcel{parcel: slices.Clone(p), file: file, offset: file.sizeBytes}, make(record.Pack, 0, p.bytes())
	for i, segment := range p {
		pack, spilled.parcel[i].changes = s.packer.Append(pack, segment.changes), nil
	}
	if spilled.size, err = file.WriteAt(s.cipher.Seal(pack[:0], nil, pack, nil), file.sizeBytes); err != nil {
		return spilledParcel{}, err
	}
	file.sizeBytes += int64(spilled.size)
	file.unread++
	return spilled, nil
}

func (s *spill) fileWithRoom() (_ *spillFile, err error) {
	var total int64
	for _, file := range s.files {
		total += file.sizeBytes
	}
	if total >= s.limitBytes {
		return nil, fmt.Errorf("its changes fill %s of temporary files", human.Size(total))
	}
	if last := len(s.files) - 1; last >= 0 && s.files[last].sizeBytes < s.limitBytes/spillFiles {
		return s.files[last], nil
	}
	if s.cipher == nil {
		if s.cipher, err = newCipher(); err != nil {
			return nil, err
		}
	}
	file, err := os.CreateTemp("", "tidemark-spill-")
	if err != nil {
		return nil, err
	}
	s.files = append(s.files, &spillFile{File: file})
	return s.files[len(s.files)-1], os.Remove(file.Name())
}

func newCipher() (cipher.AEAD, error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// read may be called once for each parcel.
func (s *spill) read(spilled spilledParcel) (parcel, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pack := make(record.Pack, spilled.size)
	_, err := spilled.file.ReadAt(pack, spilled.offset)
	if err == nil {
		pack, err = s.cipher.Open(pack[:0], nil, pack, nil)
	}
	whole := slices.Clone(spilled.parcel) // The part's list may refer to that for long.
	for i := 0; i < len(whole) && err == nil; i++ {
		whole[i].changes, pack, err = s.packer.Next(pack)
	}
	if spilled.file.unread--; spilled.file.unread == 0 {
		s.files = slices.DeleteFunc(s.files, func(file *spillFile) bool { return file == spilled.file })
		err = errors.Join(err, spilled.file.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("read changes back from a temporary file: %w", err)
	}
	return whole, nil
}

func (s *spill) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range s.files {
		_ = file.Close() // Nothing in it is needed.
	}
	s.files = nil
}
