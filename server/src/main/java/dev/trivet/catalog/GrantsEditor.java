package dev.trivet.catalog;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Defers the {@link ObjectEdit.EditAcl}s of one entry, so that many of them copy their object once.
 * Until {@link #finishEdits}, the objects and their index lack the deferred edits.
 */
final class GrantsEditor {
  /**
   * Bounds the working copies, with the grants added to them, to about 14 MB. Each session applies
   * its own changes, outside its memory account. Beyond this count, each edit copies its object.
   */
  private static final int MAX_COPIED_GRANT_COUNT = 100_000;

  private final ObjectEditor objects;
  private final EntryCost cost;
  private final Set<Long> editedObjectIds = new HashSet<>();
  private Map<Long, AclEditor> editorsByObject = new LinkedHashMap<>();
  private long copiedGrantCount;

  GrantsEditor(ObjectEditor objects, EntryCost cost) {
    this.objects = objects;
    this.cost = cost;
  }

  /** Returns whether {@code change} reads no grants, and replaces no object that has some. */
  static boolean isIndependent(Change change) {
    return switch (change) {
      case Change.PutUser _, Change.CreateTable _ -> true;
      case Change.CreateView create -> !create.replace();
      // ObjectEditor tests each edit.
      case Change.EditObjects _ -> true;
      default -> false;
    };
  }

  static boolean isIndependent(ObjectEdit edit) {
    return switch (edit) {
      case ObjectEdit.EditAcl _,
          ObjectEdit.EditDefaultAcl _,
          ObjectEdit.CountRevocation _,
          ObjectEdit.GrantRole _,
          ObjectEdit.RevokeRole _,
          ObjectEdit.CreateSchema _,
          ObjectEdit.SetComment _ ->
          true;
      default -> false;
    };
  }

  /** Returns false if the caller must apply {@code edit}; the object is then up to date. */
  boolean tryDeferEdit(CatalogObject object, AclEdit edit) {
    AclEditor editor = editorsByObject.get(object.id());
    if (editor == null) {
      return tryStartEditor(object, edit);
    }
    if (tryApplyEdit(editor, edit)) {
      return true;
    }
    editorsByObject.remove(object.id());
    storeAcl(object.id(), editor);
    return false;
  }

  void finishEdits() {
    if (!editorsByObject.isEmpty()) {
      editorsByObject.forEach(this::storeAcl);
      // clear() would take time for the capacity at each later call.
      editorsByObject = new LinkedHashMap<>();
    }
    copiedGrantCount = 0;
  }

  /** A working copy pays only from the second edit on. {@link Schema#SYSTEM} is not stored. */
  private boolean tryStartEditor(CatalogObject object, AclEdit edit) {
    Acl acl = object.getAcl();
    if (editedObjectIds.add(object.id())
        || object.id() == Schema.SYSTEM.id()
        || copiedGrantCount + acl.grants().size() > MAX_COPIED_GRANT_COUNT) {
      return false;
    }
    // A copy that rejects the edit counts too, which bounds the wasted time.
    copiedGrantCount += acl.grants().size();
    AclEditor editor = AclEditor.copyAcl(acl, object.getOwnerId());
    if (editor == null || !tryApplyEdit(editor, edit)) {
      return false;
    }
    cost.countEdit(object);
    editorsByObject.put(object.id(), editor);
    return true;
  }

  private boolean tryApplyEdit(AclEditor editor, AclEdit edit) {
    if (edit.revoke()) {
      return editor.tryApplyEdit(edit);
    }
    copiedGrantCount += edit.grants().size();
    return copiedGrantCount <= MAX_COPIED_GRANT_COUNT && editor.tryApplyEdit(edit);
  }

  private void storeAcl(long objectId, AclEditor editor) {
    CatalogObject object = objects.findObject(objectId).orElseThrow();
    objects.storeObject(object.withProperties(object.properties().withAcl(editor.buildAcl())));
  }
}
