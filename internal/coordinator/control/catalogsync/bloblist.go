package catalogsync

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

// readBlobList decodes the JSON list in the blob with the given name.
func readBlobList[Element any](stored *store.Store, name string) (list []Element, blobVersion uint64, err error) {
	blob, err := stored.ReadBlob(name)
	if err == nil && len(blob.Data) > 0 {
		err = json.Unmarshal(blob.Data, &list)
	}
	return list, blob.Version, err
}

// editBlobList replaces that list by the result of edit, if isChanged. edit is called again if another write came first.
func editBlobList[Element any](ctx context.Context, s *Syncer, name string, edit func([]Element) (_ []Element, isChanged bool)) error {
	for {
		list, version, err := readBlobList[Element](s.store, name)
		if err != nil {
			return err
		}
		list, isChanged := edit(list)
		data, err := json.Marshal(list)
		if err != nil || !isChanged {
			return err
		}
		command, err := store.EncodeBlob(store.Blob{Name: name, Version: version + 1, Data: data})
		if err != nil {
			return err
		}
		if err := s.log.ProposeCommand(ctx, command); !errors.Is(err, store.ErrBlobVersion) {
			return err
		}
	}
}
