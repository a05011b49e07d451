#!/bin/sh
# Usage: build_guest.sh OUTPUT_DIRECTORY. Writes a Debian 12 root file system (root/) and kernel (vmlinuz) for systemd_guest.py.
set -eu
mkdir -p "$1" && cd "$1"
release=6.12.124+deb12-cloud-amd64
[ -d kernel ] || { apt-get download "linux-image-$release" && dpkg-deb -x linux-image-*.deb kernel; }
[ -d debootstrap ] || { apt-get download debootstrap && dpkg-deb -x debootstrap_*.deb debootstrap; }
DEBOOTSTRAP_DIR=$PWD/debootstrap/usr/share/debootstrap unshare --mount debootstrap/usr/sbin/debootstrap --variant=minbase \
  --include=systemd,systemd-sysv,iproute2,adduser,kmod,sudo bookworm root
rm -rf root/var/cache/apt/archives/*.deb root/var/lib/apt/lists/*_* root/usr/share/doc/* root/usr/share/locale/*
cp -r kernel/lib/modules root/usr/lib/ && depmod -b root "$release"
cp "kernel/boot/vmlinuz-$release" vmlinuz
