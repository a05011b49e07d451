package audit

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Firing is what an Alertmanager has received of one firing of an alert.
type Firing struct {
	ID, Rule, Key  string
	IsLate, IsLoss bool
	// FallbackShard is set in an alert that a further shard has fired by itself. No history has it.
	FallbackShard string
	// IsMinuteMean is set if the first post states the mean of the minute from Since.
	IsMinuteMean bool
	// Since is when the key passed the threshold, and NotifiedAt when the first post arrived.
	Since, NotifiedAt time.Time
	// LastEpoch is the highest epoch of any post.
	LastEpoch traffic.Epoch
	// Resolution is that of the latest post that had one. ResolvedEpoch is the epoch with which that post ends the alert.
	Resolution    string
	ResolvedEpoch traffic.Epoch
	// IsActive is set if the latest post with its labels was of this firing, and unresolved.
	IsActive bool
}

// AlertReceiver records the posts to Alertmanager's API, and lists the active alerts for a GET. It is safe for concurrent use.
type AlertReceiver struct {
	mutex   sync.Mutex
	firings []Firing
	// lastPosts has the latest post of each firing, by its ID.
	lastPosts map[string]json.RawMessage
}

type postedAlert struct {
	EndsAt time.Time
	Labels struct {
		Rule            string `json:"alertname"`
		Key, Late, Loss string
		FallbackShard   string `json:"fallback_shard"`
	}
	Annotations struct {
		ID, Resolution, Summary string
		Since                   time.Time
		Epoch                   traffic.Epoch `json:",string"`
	}
}

func (r *AlertReceiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var err error
	if request.Method == http.MethodGet {
		err = json.NewEncoder(response).Encode(r.listActivePosts())
	} else {
		err = r.recordPosts(request.Body)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
	}
}

func (r *AlertReceiver) listActivePosts() (posts []json.RawMessage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, f := range r.firings {
		if f.IsActive {
			posts = append(posts, r.lastPosts[f.ID])
		}
	}
	return posts
}

func (r *AlertReceiver) recordPosts(body io.Reader) error {
	var posts []json.RawMessage
	if err := json.NewDecoder(body).Decode(&posts); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastPosts == nil {
		r.lastPosts = map[string]json.RawMessage{}
	}
	for _, post := range posts {
		var posted postedAlert
		if err := json.Unmarshal(post, &posted); err != nil {
			return err
		}
		r.lastPosts[posted.Annotations.ID] = post
		r.recordAlert(posted)
	}
	return nil
}

func (r *AlertReceiver) recordAlert(posted postedAlert) {
	labels, values := posted.Labels, posted.Annotations
	added := Firing{ID: values.ID, Rule: labels.Rule, Key: labels.Key, IsLate: labels.Late != "", IsLoss: labels.Loss != "", Since: values.Since, NotifiedAt: time.Now()}
	added.FallbackShard, added.IsMinuteMean = labels.FallbackShard, strings.Contains(values.Summary, "the mean of the minute")
	if !slices.ContainsFunc(r.firings, func(f Firing) bool { return f.ID == added.ID }) {
		r.firings = append(r.firings, added)
	}
	for index := range r.firings {
		f := &r.firings[index]
		if f.Rule == added.Rule && f.Key == added.Key && f.IsLate == added.IsLate && f.IsLoss == added.IsLoss && f.FallbackShard == added.FallbackShard {
			f.IsActive = f.ID == added.ID && values.Resolution == ""
		}
		if f.ID != added.ID {
			continue
		}
		if f.LastEpoch = max(f.LastEpoch, values.Epoch); values.Resolution != "" {
			f.Resolution, f.ResolvedEpoch = values.Resolution, traffic.EpochAt(posted.EndsAt)-1
		}
	}
}

// ListFirings returns the firings in the order of their first posts.
func (r *AlertReceiver) ListFirings() []Firing {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.firings)
}

// HasNotified reports whether key has had an alert of rule from the first shard in epoch or later, which is what an epoch past the threshold requires.
func (r *AlertReceiver) HasNotified(rule, key string, epoch traffic.Epoch) bool {
	return slices.ContainsFunc(r.ListFirings(), func(f Firing) bool {
		return f.Rule == rule && f.Key == key && !f.IsLoss && f.FallbackShard == "" && f.LastEpoch >= epoch
	})
}
