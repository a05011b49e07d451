package wait

import "sync"

// Mutex is a lock that may be held across a call to another process or a timer. A goroutine that waits for
// a sync.Mutex stops the clock of testing/synctest, so its holder would never wake. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	// held has an element while the mutex is locked.
	held chan struct{}
}

// Lock waits until m is unlocked, and locks it.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock releases m, which must be locked.
func (m *Mutex) Unlock() { <-m.held }
