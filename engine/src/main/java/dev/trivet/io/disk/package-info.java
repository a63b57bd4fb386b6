/** Disks and their files: the request queue, the throttle, measured rates and injected faults. */
package dev.trivet.io.disk;
