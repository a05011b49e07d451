// Package procedures applies the operator's procedures to an aged cluster in virtual time, and checks that they change no answer or listing.
package procedures
