/** The settings of a session: their definitions, values and transactional changes. */
package dev.trivet.session.setting;
